# A rolled-back PREPARE stopped the subscription permanently

**Found by** independent tests of the known issues and of the freight workload, by models (`known/rolled_back_prepare_causes_conflict`).

**Symptom.** A PREPARE that the subscriber rejected remained a conflict after the publisher had rolled it back.

**Cause.** The applier prepared every transaction, whatever its verdict.

**Fix.** At the PREPARE of the last stop, the applier asks the relay for the verdict. If the change log has a rollback, it records the transaction as preempted. Should a failover erase that rollback, the PREPARE is sent again.

**Test.** The last two scenarios of `testbed/compat/testdata/prepared_outcomes.txt`, and the simulation of package `order`. The scenario "commands at a PREPARE that is rolled back" required the stop, and now requires that no skip is needed.

**Cost.** None.
