# A stop for the locks of prepared transactions outlasted their verdicts

**Found by** an independent test of the applier and of the known issues, by a model (`known/prepared_updates_fill_lock_table_past_verdicts`, `applier/trigger_advisory_lock_stalls_past_verdict`, `applier/large_prepare_locks_other_identical_row`).

**Symptom.** A full lock table and a trigger's advisory lock blocked the subscription permanently, and a large PREPARE locked another transaction's identical row.

**Cause.** A full table marked no transaction as contended; the advisory key looked like one of the applier's; and leading INSERTs bypassed the planner.

**Fix.** A full table makes all pending transactions contended. Only a shared wait for a prepare lock counts as the applier's own. A PREPARE plans the INSERTs of keyless tables.

**Test.** The scenarios on the advisory lock and the large PREPARE in `testbed/compat/testdata/applier_progress.txt`, and the script for the lock table.

**Cost.** None.
