# DDL during an upgrade from 0.1.0 or 0.2.0 stops the subscription (open)

**Found by** an independent test of deployments, by a model.

**Symptom.** A CHECK whose drop is prepared, or not yet decoded, at the upgrade from 0.2.0 stays on the subscriber, and causes a conflict. A transaction that is prepared
at the upgrade from 0.1.0 blocks the subscription if it creates a partition or truncates a table.

**Cause.** Those releases recorded neither constraints nor such changes. The upgrade reads the definitions from the publisher's committed catalog, so no entry has the difference.

**Fix** for `TRUNCATE`. The first check recorded the table's former file, and took the new one for a local truncation. It now records no file while a prepared
transaction has an exclusive lock on it. The partition has [its own fix](rolling-upgrade-prepared-partition.md).

**Open,** without a built attempt: the constraint. WAL has only the position of the deleted `pg_constraint` row, and 0.2.0 has not mirrored that catalog, so the name of a constraint
whose drop has committed is lost. For a prepared drop, the row's `xmax` would identify it, but the Prepare entry is already in the log, and a verdict carries no DDL to the subscriber.
The conflict names the constraint, and clears once that is dropped on the subscriber.

**Test.** `upgrade/ddl_during_upgrade_stops_subscription.sh`, which is expected to fail except in its variants `truncate` and `partition`.

**Cost.** A check that finds a new table or partition reads the lock table once.

The fixed case has its own script, `deployment/prepared_truncate_blocks_upgrade`.
