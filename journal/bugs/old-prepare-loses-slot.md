# An old PREPARE lost the slot of a current subscriber

**Found by:** An independent test of known issues, by a model: `known/prepared_transaction_loses_current_slot`,
`known/unpublished_prepare_blocks_copy_and_loses_slot`, `freight/one_phase_slot_has_no_prepare_alert`.

**Symptom:** The slot exceeded its limit although the subscriber had confirmed everything. With `two_phase = false` no alert came first.

**Cause:** The limits were measured from `restart_lsn`, which stays at the oldest PREPARE or pending copy.

**Fix:** A two-phase slot at a limit first raises `restart_lsn` to half of that limit, but not beyond `confirmed_lsn`, and records that. It
is lost if its subscriber later requests such a PREPARE again, or needs a copy before the verdict. Commands find the verdict without the
PREPARE. A new metric and alert have the age of the publisher's oldest prepared transaction.

**Test:** `TestOldPrepareLosesSlotOnlyIfItIsNeededAgain`, and the scripts.

**Cost:** None.

**Rejected or open:** The first version also released one-phase slots, and replaced a deleted PREPARE by a copy. An independent test
(`slices/released_prepare_loses_rows_of_retired_table`, `slices/released_prepare_loses_rows_of_kept_partition`,
`slices/drop_ignores_verdict_of_released_prepare`) showed that this loses rows silently if the
table is dropped, detached or emptied before the snapshot, so that part was undone. With `two_phase = false`, the explicit losses of
`known/filtered_prepare_loses_one_phase_slot`, `known/upgraded_unpublished_prepare_loses_slot` and
`failover/foreign_prepare_halves_slot_limit` therefore remained.

They were fixed without giving up any log: for such a slot, `max_slot_lag` now counts from `confirmed_lsn`
(`TestOldPrepareIsNoLagOfOnePhaseSlot`). That costs little disk, because a relay already keeps the log from the oldest open or prepared transaction, up to
`max_log_size`. At that limit a PREPARE with rows of the slice still loses the slot, explicitly.

The same test found two more, which were fixed in the stream. `slices/released_prepare_loses_insert_only_rows` also fails on 0.3.0: the copy of
a table that the transaction created counted as safe. In `slices/released_pending_copy_restarts_without_end`, a copy needed the released log
and restarted without end; it now stops.

## A PREPARE whose rows the filter rejects

**Symptom:** `filtered_prepare_exceeds_log_size_of_one_phase_slot`: with `two_phase = false`, it lost the slot at `max_log_size`.

**Cause:** The stream decided by table which PREPARE to retain.

**Fix:** From half of a limit on, it filters the entry's rows once, and releases an entry that has no output. At the verdict it omits the transaction
if the rules of its tables are unchanged. Otherwise the existing path for a deleted PREPARE copies the tables, or stops if that is unsafe.

**Rejected:** Storing unresolved PREPAREs apart from the log, which would change the format, refills and truncation.

**Test:** `TestFilteredPrepareLosesNoOnePhaseSlot`.

**Cost:** One more read of such an entry for each stream. The result is not durable: after a reconnection, the commit of a deleted PREPARE causes that copy or stop.

## A copy behind an old PREPARE

An independent test of the relay's fixes, by a model, saw a one-phase subscription's copy wait for a PREPARE older than `max_slot_lag`, although the log had it.
The admission of a copy still measured that limit from the oldest transaction. It now uses the slot's own rule (`TestOldPrepareBlocksNoCopyOfOnePhaseSlot`).
A first copy has no confirmed position, and still waits.
