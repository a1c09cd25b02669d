# A standby that replays archived WAL showed a part of a copy

**Found by** an independent test of the core, by a model (`core/swap_shows_partial_copy_on_archive_standby`, `core/swap_shows_partial_copy_on_restarted_standby`).

**Symptom.** A `REPEATABLE READ` transaction on the subscriber's standby saw 9,112 of the 300,000 rows of one transaction.

**Cause.** A staging table, whose ranges commit separately, takes the table's name only if no standby exists. `is_swappable` looked for one only among the walsenders.

**Fix.** `archive_mode`, `wal_keep_size` and a physical slot also prevent the swap.

**Wrong guess.** The first fix omitted `wal_keep_size`, because a streaming standby seemed to need a connection during the copy. The same tester showed that it replays the copy when it catches up.

**Open** (`VARIANT=default_settings`). The primary has no trace of a disconnected standby that has none of these. Such a standby can catch up only until the next checkpoint.
Two fixes were considered, and not built. Never swapping would slow every large first copy. Freezing a row that was written after the staging would cause a recovery conflict
for the older snapshots of any standby, but any open or prepared transaction prevents it.

**Test.** The two scripts, which failed before the fix.

**Cost.** Such a subscriber inserts the staged rows, as one with a streaming standby already did. This was not measured.
