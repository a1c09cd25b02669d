# A standby that replays archived WAL showed a part of a copy

**Found by** an independent test of the core, by a model (`core/swap_shows_partial_copy_on_archive_standby`).

**Symptom.** A `REPEATABLE READ` transaction on the subscriber's standby saw 9,112 of the 300,000 rows of one transaction.

**Cause.** A staging table, whose ranges commit separately, takes the table's name only if no standby exists. `is_swappable` looked for one only among the walsenders.

**Fix.** `archive_mode` and a physical slot also prevent the swap. The primary has no trace of a streaming standby without a slot while that is disconnected.
It would have to be disconnected at the start of the copy and at the swap, and connected in between. That was not tried.

**Test.** That script, which failed before the fix.

**Cost.** Such a subscriber inserts the staged rows, as one with a streaming standby already did. This was not measured.
