# A test emptied its subscriber before the slot was active

**Found by** a run of the bug scripts under load.

**Symptom.** The setup of `commands/wait_reports_loss_after_resync_of_empty_database.sh` failed with "the empty database is not refused".

**Cause.** `wait` succeeds on the applier's report, and the relay stores the slot's first confirmation at its next synchronization. Until then the slot is `copying`, and
admits a database without a position. In each of two such runs the slot was `copying`, the database got a full copy, and `verify` found it equal.

**Fix.** The script waits for the state `active`. The product is unchanged.

**Test.** That script.

**Cost.** None.

Under heavier load, `wait` once ended with "the applier has not reported". A delayed `resync` gives the same message, because the refused applier exits after 3 s.
The script now reports that as a failed setup, since its trigger needs a running applier.
An independent reading found that repeating such an attempt also excused a killed applier. The script now repeats it only if the applier has exited with 3, and `wait` has not.
