# Leads about prepared transactions and failovers

Independent tests, by models, left these without a script. Each was run on PostgreSQL 18, once for each variant.

| Lead | Result |
|---|---|
| A new standby is promoted while the only relay is down | Real, and explicit: `failover/new_standby_lacks_wal_of_stopped_relay`. The slots are lost if the relay is killed before or directly after a base backup of a second, and not 3 s later. The new primary never had the WAL before its backup, so no fix can use it. Reading that WAL from the former primary, if it returns as a standby, was not implemented. |
| `resync` beside a prepared rename to a reused name | Equal in 24 cases: tables, columns, schemas and labels, with commit, rollback and `--table`. |
| A new trigger with 1,000 transactions in doubt shows `copying` for 30 s | At most 3 s, also beside a copy. A trigger that updates one shared row is `blocked`, with that cause. |
| A canceled standby wait of the relay's write to `pgfanout.slots` | `resync` succeeded, and after the failover the slot was explicitly lost. |
| Two publishers are promoted to one timeline | `wait`, `verify` and `repair` do not succeed on the one that the relay does not follow. `verify --schema` needs no relay, and compares with the first in `dsn`. |
| `drop` refuses a known commit after a subscriber's failover | Now only if the role cannot read the WAL. The refusal names the remedy. |
| An `ADD ATTRIBUTE` in doubt blocks later writes | Not on the subscriber. A write with a value of that type waited on the publisher itself. |

Not run: a disk quota, the eviction of an inode before its fsync, and damage in a checkpoint that is kept for a standby. The notes had no untried lead about the coordinator.
