# A retired partition lost the rows that the subscriber had loaded into it

**Found by** an independent test of schema migrations, by a model (`migrations/reattached_retired_partition_is_emptied`).

**Symptom.** The subscriber detached an emptied partition, loaded it and attached it again. A rewrite, `TRUNCATE` or copy of the root then deleted those rows.

**Cause.** Every leaf with an ownership record counted as accepted, whatever had happened since.

**Fix.** A retirement now counts as an acceptance, which expires at a later attachment. A copy applies that rule to recorded leaves too.

**Test.** `testbed/compat/testdata/partition_retention.txt`.

**Cost.** One confirmation after such a load.
