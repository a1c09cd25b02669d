# A copy kept a lock on the publisher's catalogs

**Found by** a random round of `testbed/compat`, which hung for 30 minutes at `VACUUM FULL pg_class`. No release has the bug.

**Symptom.** During any copy, `VACUUM FULL` of `pg_class`, `pg_namespace` or `pg_description` waited for the copy. Every new connection of that database then queued behind it, and so did the copy's own queries.
The publisher's database stayed frozen until someone canceled the statement, against I2.

**Cause.** The guard, which terminates a copy's backends for a waiting `AccessExclusiveLock`, runs in the transaction that exports the snapshot, and cannot terminate itself. That transaction read the insert position.
For `upgrade-publisher`, this query had gained a table's comment, and so five catalog locks.

**Fix.** The exporting transaction reads only the LSN, with `ReadInsertLSN`. It takes the timeline from a query before the export, on the same connection.

**Test.** `TestCopyDoesNotBlockLocksOnPublisherCatalogs` requires that the guard has no relation lock, whatever a later change adds to its transaction.

**Cost.** None.
