# TRUNCATE and copies emptied the subscriber's own partitions

**Found by** independent tests of earlier fixes, by models (`owners/restore_lets_truncate_empty_local_partition`,
`followups/upgrade_lets_truncate_empty_local_partition`, `staging/copy_empties_loaded_local_partition`).

**Symptom.** A partition that only the subscriber has lost its rows without a stop: if they had been updated, rewritten or restored, if it was
loaded after `CREATE TABLE ... PARTITION OF`, or if it was created, filled and attached in one transaction under 0.3.0. Reading the code showed one
more case: the removal of the publisher's default partition deleted them by its bound.

**Cause.** A row counted as the publisher's unless its `xmin` was older than the attachment, and a removal by bound had no check.

**Fix.** A leaf is now accepted only on proof: the subscription has created it or has written its first row, or a copy or the operator has confirmed
its rows. Each transaction that writes a table with undecided leaves ends with `record_written_partitions`, so the record commits with the rows, and
survives a restore. TRUNCATE, a rewrite, a removal by bound and an automatic copy stop at a committed row in any other leaf, except the counterpart of the
removed partition. Neither a copy nor a TRUNCATE accepts an empty leaf any more.

The leaves that exist at an upgrade or an adoption have no such history. The first checks after it decide them once, by the XIDs of their first
10,000 rows.

`repair` records the leaves that it fills in the same way. A copy also stops at a row of an accepted leaf that is older than a later attachment, except after `pg_upgrade`,
which makes all rows look so.

**Rejected designs.**

- Accepting a leaf that the applier has once seen empty passes the scripts, but under load that happens between `CREATE TABLE` and the load.
- Stopping at every leaf that the publisher lacks would stop each subscriber that partitions a plain table.
- `pg_locks` shows which leaves an INSERT has reached, but reading it in each batch locks all partitions of the lock table. The backend's own counters do not.

**Test.** `testbed/compat/testdata/local_partitions.txt` and `TestUpgradeDistinguishesLocalPartitions`.

**Cost.** One more statement in each transaction that writes a table with an undecided leaf, or that has DDL; not measured. A subscriber that
moves replicated rows into a new partition itself confirms that once, at the next removal, with the printed SQL.

**Limit.** Rows that are inserted locally into an accepted leaf are deleted like those of any replicated table. If a leaf was loaded after its
attachment and before the upgrade, the subscriber's state equals that of a leaf which the stream has filled.
A [later fix](partition-loaded-before-upgrade.md) uses the publisher's bounds for that case.
