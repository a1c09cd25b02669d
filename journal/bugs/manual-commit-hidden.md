# A manual commit was not compared with the verdict

**Found by** independent tests of the applier and of copies, by models (`applier/preemption_hides_manual_commit`, `copies/paused_copy_hides_manual_verdict`).

**Symptom.** An operator committed a prepared transaction on the subscriber, and the publisher rolled it back. The row stayed, and the state was `streaming`.

**Cause.** The rollback of a preempted transaction was accepted without its marker, and a Copy entry passes verdicts without showing them.

**Fix.** A transaction with a marker is never taken as rolled back. The markers are read again whenever a rollback finds fewer transactions than expected. A held stream stops at each manual commit until it is skipped, so the Copy entry needs no list of verdicts.

**Test.** The two scenarios on manual commits in `testbed/compat/testdata/prepared_outcomes.txt`, which also run the remedy.

**Cost.** A paused copy also stops for a manual commit that agrees with the publisher, as the stream does.
