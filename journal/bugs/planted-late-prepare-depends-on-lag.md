# The checker's test of a late PREPARE failed if the subscriber lagged

**Found by** CI, in `TestCheckReportsViolationsPlantedInRecord/prepared_only_at_the_verdict`.

**Symptom.** The checker reported no violation for a record in which every PREPARE was moved to its verdict.

**Cause.** The test was wrong. That record violates P3 only if the subscriber commits a transaction before the verdict of one that is in doubt, and verdicts take at most 1 s.
On a busy machine the subscriber lagged by more than that throughout, and the checker was right.
Adding 2 s to the subscriber's times in a record reproduces the failure.

**Fix.** The test shifts those times so that the closest commit precedes a verdict by one microsecond, whatever the lag was. Before, it preceded it by up to 1 s.
The workload and the checker are unchanged.

**Test.** That test. It passes with the added 2 s too.
