# Rows that exchanged all published values exchanged their subscriber-only ones (open for `resync`)

**Found by** an independent test of known limits, by a model (`known/unlogged_key_exchange_moves_local_values`). The same case before a `resync`
was a recorded limit of [an earlier fix](copy-pairs-unrelated-rows.md).

**Symptom.** Two rows exchanged their keys and all other published values while their table was unlogged, or before a `resync`. Each got the other's subscriber-only value.

**Cause.** Equal published values counted as proof that a row was the same, although its changes were not in the log.

**Fix.** They no longer count for a table that was unlogged. After `SET LOGGED`, rows whose subscriber-only values differ need the confirmation that indistinguishable rows already
needed, and in a paused stream any such value needs `resync --table`.

**Rejected.** The physical order of the rewritten rows would show most exchanges, but not all, and every plain UPDATE changes it too.

**Test.** `testbed/compat/testdata/exchanged_rows.txt`. A scenario of `local_values.txt` expected the automatic pairing of equal rows, and now expects the stop and its remedy.

**Cost.** A table with subscriber-only values needs a confirmation after each `SET LOGGED`, also if rows were only added.

**Open.** A `resync` still pairs rows that are equal in all published columns (`resync_pairs_equal_rows`). One fix is to
require its confirmation at every subscriber-only value. That was built and undone: it stopped each `resync` of an append-only table with a column for the arrival time,
and failed the fault campaign.

**Second attempt** (85c0a842). The command had a relay scan the skipped log, and a table in which an UPDATE had changed a key needed the confirmation. That passed the script,
and was undone. It did nothing for a lost slot (`VARIANT=lost`), which is the usual cause of a `resync`. It read the whole backlog, and also stopped for a key of another row, one outside
the slice, and a rolled-back PREPARE (`columns/resync_stops_at_applied_key_update`, from an independent test of this fix, by a model). An exact version must send the released keys through the row filter, and stop only at a stored row that has one.

**Rejected.** The `xmin` of the publisher's rows is no evidence, because the applier knows neither the subtransactions that it has applied nor the transactions that were open at its position.
The publisher's update counters do not survive a crash or failover.

**Limit.** Retired values alone do not stop; see [their record](key-conversion-moves-retired-values.md).
