# An executor prevented DROP ROLE

**Found by** an independent test of ordinary owners, by a model (`owners/executor_blocks_drop_role`).

**Symptom.** The former owner of a replicated table could not be dropped, because it owned a function in the schema pgfanout.

**Cause.** Every ordinary owner had begun to get an executor, and only `uninstall` dropped one.

**Fix.** The monitor drops the executors of roles that own nothing else in the database.

**Test.** The scenario "the former owner of a table can be dropped".

**Cost.** DROP ROLE succeeds only after a running applier's next check.
