# The relay's record of primaries failed with its disk

**Found by** an independent test of durability, by a model (`durability/damaged_primaries_file_admits_former_primary`, `durability/full_relay_disk_blocks_subscriber_failover`), and a later one of admission (`admission/full_relay_disk_blocks_subscriber_restart`).

**Symptom.** A damaged file admitted a former primary. A full disk kept a promoted subscriber, and for a while even a restarted one, from the backlog whose progress would free it.

**Cause.** Damage counted as an empty file, and a failed write as no answer.

**Fix.** The record has two copies, and damage is logged. It is also kept in memory, and a failed write is repeated at the next request.

**Test.** `TestPrimaryOutlastsDamagedFileAndFailedWrite`.

**Cost.** None.
