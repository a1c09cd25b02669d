# A local `TRUNCATE` directly after a replicated rewrite goes unnoticed

**Found by** an independent test of regressions, by a model.

**Symptom.** A `TRUNCATE` on the subscriber waited for the lock of a replicated `ALTER COLUMN TYPE` or `TRUNCATE`. The table was then empty, the subscription was `streaming`, and `wait` exited with 0.
The same holds for a dropped partition. `verify` finds the rows, and `resync --table` restores them. Release 0.3.0 has this too.

**Cause.** A row of `pgfanout.accepted_tables` does not name the accepted files, so `check_table_files` accepts those that the table has at the next check.

**Fix.** An acceptance [names its files](../decisions/changed-files.md).

**Test.** `testbed/bugs/ddl/truncate_after_replicated_rewrite_goes_unnoticed.sh`.
