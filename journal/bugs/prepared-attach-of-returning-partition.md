# A prepared ATTACH of a returning partition blocked the subscription

**Found by** an independent test of schema changes, by a model (`schema/prepared_attach_of_returning_partition_blocks`).

**Symptom.** The retired table violated its new bound, and so did the repair SQL, also after the verdict.

**Cause.** A PREPARE requires no copy yet, so the table was attached with its outdated rows.

**Fix.** The copy that follows the commit attaches it.

**Test.** A scenario in `testbed/compat/testdata/partition_stalls.txt`.

**Cost.** None.
