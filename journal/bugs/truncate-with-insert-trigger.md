# TRUNCATE stopped at an empty referencing table

**Found by** an independent test of the applier, by a model (`applier/truncate_stops_at_empty_referencing_table`).

**Symptom.** A table with any replica trigger could not be truncated while an empty local table referenced it.

**Cause.** Every trigger disabled the fallback to DELETE.

**Fix.** Only DELETE and TRUNCATE triggers disable it. With one of those the stop remains.

**Test.** "TRUNCATE of a table with an INSERT trigger passes an empty referencing table" in `testbed/compat/testdata/subscriber_tables.txt`.

**Cost.** None.
