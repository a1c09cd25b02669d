# Rows that exchanged all published values exchanged their subscriber-only ones (open for a lost slot)

**Found by** an independent test of known limits, by a model (`known/unlogged_key_exchange_moves_local_values`). The same case before a `resync`
was a recorded limit of [an earlier fix](bug-copy-pairs-unrelated-rows.md).

**Symptom.** Two rows exchanged their keys and all other published values while their table was unlogged, or before a `resync`. Each got the other's subscriber-only value.

**Cause.** Equal published values counted as proof that a row was the same, although its changes were not in the log.

**Fix.** They no longer count for a table that was unlogged. After `SET LOGGED`, rows whose subscriber-only values differ need the confirmation that indistinguishable rows already
needed, and in a paused stream any such value needs `resync --table`.

**Rejected.** The physical order of the rewritten rows would show most exchanges, but not all, and every plain UPDATE changes it too.

**Test.** `testbed/compat/testdata/exchanged_rows.txt`. A scenario of `local_values.txt` expected the automatic pairing of equal rows, and now expects the stop and its remedy.

**Cost.** A table with subscriber-only values needs a confirmation after each `SET LOGGED`, also if rows were only added.

**Failed attempt for `resync`** (`resync_pairs_equal_rows`). A confirmation at every subscriber-only value stopped each `resync` of an append-only table with a column
for the arrival time, and failed the fault campaign. It rested on the wrong guess that a `resync` never has the log of the skipped changes.

**Fix for `resync`.** If the subscriber has columns of its own, the command has a relay scan the log from the former position before it releases the slot, and the applier
continues that scan before each snapshot. A table in which an UPDATE has changed a key needs the confirmation at any subscriber-only value. The last two scenarios of `exchanged_rows.txt` show it.

**Cost for `resync`.** That command reads its backlog once. An updated key needs the confirmation even if its row is outside the slice, has no such value, or its PREPARE was rolled back.
So do all tables after a transaction that takes over 5 s to read. There is a new request, and the table `pgfanout.skipped_key_updates`.

**Open** (`VARIANT=lost`). Without that log, equal rows are still paired. So are those that a rewrite, or a DELETE and an INSERT, have exchanged. The `xmin` of the publisher's rows was
rejected as evidence: the applier knows neither the subtransactions that it has applied nor the transactions that were open at its position. The publisher's update counters do not survive a crash or failover.

**Limit.** Retired values alone do not stop; see [their record](bug-key-conversion-moves-retired-values.md).
