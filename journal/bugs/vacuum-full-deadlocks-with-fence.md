# VACUUM FULL deadlocked with the holder of the fence

**Found by** an independent test of the applier, by a model (`admission/vacuum_full_deadlocks_with_recovery`).

**Symptom.** Under two-phase load, VACUUM FULL of `pgfanout.markers` beside `resync --table` never ended, and the subscription stalled.

**Cause.** The VACUUM waited for prepared transactions. A recovering session or an operator's command then waited for the VACUUM while it held the fence, so nothing could roll them back.

**Fix.** Both run with a lock timeout. A session repeats its recovery, which releases the prepared transactions. A command releases the fence until the table is free, and leaves the rollback to the applier, because `promote` must not lose a prepared transaction. A first attempt covered only the session, and the script still failed. A rewrite of `pgfanout.positions` now restarts the session wherever it is noticed; it could show as a short `blocked`.

**Test.** The script, since the fault is a race.

**Cost.** None. Without a running applier, the command still waits for the VACUUM.
