# The checker's test of a missing rollback could delete one that no promise requires

**Found by** a review of the tests for failures by chance, by a model.

**Symptom.** `TestCheckReportsViolationsPlantedInRecord/rollback_that_never_arrived` deletes the subscriber's first rollback in the second half of its WAL, and expects a wrong verdict.
In one of 11 records, taken with an applier that was paused repeatedly, the checker reported none for 5 of the 163 rollbacks. The test fails if it selects such a one.

**Cause.** The test was wrong. Three of those rollbacks were not verdicts: the applier prepared those transactions again.
The other two were consecutive rollbacks of a reused GID with no commit between them, so either is accepted for both.

**Fix.** The test selects the first rollback whose GID has the same sequence of verdicts on both servers, without consecutive rollbacks. It still deletes exactly one.
The workload and the checker are unchanged.

**Test.** That test. In the same records, the checker reported the deletion of each of the 784 rollbacks that meet this condition.
