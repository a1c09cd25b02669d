# Two-phase transactions in PostgreSQL and MySQL, and in pgfanout

## Problem

A prepared transaction is durable but undecided, here for minutes, while millions of commits pass it.
A replication system must choose when to send its rows, what to retain until the verdict, and how a
replica that restarts learns which half it already has.

The PostgreSQL column comes from the project's study of `decode.c`, `reorderbuffer.c`, `worker.c` and
`twophase.c`; the differential tests confirm its messages on versions 15 to 18. The MySQL column comes from
[WL#6860](https://dev.mysql.com/worklog/task/?id=6860) and the manual's
[Restrictions on XA Transactions](https://dev.mysql.com/doc/mysql-reslimits-excerpt/8.0/en/xa-restrictions.html).
No MySQL server was run.

## The three events

| | PostgreSQL logical replication with `two_phase` | MySQL from 5.7.7 | pgfanout |
|---|---|---|---|
| Prepare | The walsender sends the rows at the PREPARE record, and the subscriber prepares them. | The rows are one binlog group with its own GTID, ended by `XA_prepare_log_event`. The replica prepares them and detaches the transaction from its applier thread. | The relay logs the rows as a `Prepare` entry, and each subscriber prepares its slice. |
| Commit prepared | One message with the GID. If the PREPARE precedes the slot's `two_phase_at`, rows, prepare and commit are sent together. | A second group with a second GTID, holding only `XA COMMIT`. Other transactions may lie between the two. | A `CommitPrepared` entry, which names the LSN of its `Prepare` entry and carries any schema change. |
| Rollback prepared | One message. The subscriber ignores it unless GID, prepare LSN and prepare time match a local transaction. | The same, with `XA ROLLBACK`. | A `RollbackPrepared` entry, which also names that LSN. |
| Name on the replica | `pg_gid_<subscription>_<xid>` | The source's XA identifier | The publisher's GID |
| Retained on the source until the verdict | All WAL from the transaction's first record, and old catalog rows | The two groups may be in different binlog files | Nothing for replication |
| Replica's position | A replication origin, stored in the two-phase state and the outcome record | The set of executed GTIDs | Rows and a marker in the subscriber's database |

Without `two_phase`, PostgreSQL sends the rows at COMMIT PREPARED as an ordinary transaction. That
needs no prepared state on the subscriber, but the subscriber then cannot finish an in-doubt
transaction if the publisher is lost. pgfanout offers it as `two_phase = false`.

## What pgfanout does differently, and why

**The log has MySQL's shape.** Two independent entries in commit order let every later commit pass a
prepared transaction, and let the decoder free its rows at PREPARE.

**A prepared transaction pins no WAL.** PostgreSQL rebuilds its decoder by reading WAL again, so
`restart_lsn` stays before the oldest unresolved transaction: five minutes at 40,000 transactions a
second and 580 bytes each is 7 GB, to be decoded again for each subscriber after each restart. pgfanout's
checkpoint holds the XID, the LSN, the GID and any catalog changes of each one. A slot that has yet to
receive the rows retains the relay's change log instead.

**A verdict names an LSN.** A GID can be reused as soon as its transaction ends, and XIDs wrap around in
30 hours at that rate. The LSN of the PREPARE record is unique and the same on every relay.

**The GID is kept.** A coordinator that resolves in-doubt transactions on a subscriber needs the name
that it chose. The cost is the reason that PostgreSQL renames them: GIDs are unique in a cluster, so two
subscriptions with two-phase transactions cannot share one.

**A prepared transaction is always complete.** PostgreSQL decodes with the live catalogs. If the
transaction has been rolled back by then, it may stop and send a PREPARE with only some of the rows; a
prepared transaction that locks a catalog blocks its own decoding. pgfanout's catalog is a function of
WAL, so neither happens. The comparison with `pgoutput` has to allow for this: for a transaction that is
later rolled back, it accepts any prefix from `pgoutput`.

**Schema changes take effect at the verdict.** The `Prepare` entry describes its rows with the
transaction's own descriptors, and the `CommitPrepared` entry has the `Schema` message, because that is
where other transactions begin to see the change.

**No replication origin.** On PostgreSQL 16 to 18 an aborted transaction advances an origin durably, so
an applier that uses SQL would skip it after a restart.

**A publisher crash ends open transactions but not prepared ones.** WAL has no ABORT record for the
former, and does not repeat the PREPARE record of the latter. The decoder discards all transactions that
are not prepared at a shutdown checkpoint or an end-of-recovery record. The oldest running XID in
`RUNNING_XACTS` cannot replace this rule, because a prepared transaction holds it back.

## A rejected design

The first contract withheld all output up to the end LSN of the catalog snapshot, except for
transactions that were still prepared there. That needs those rows to be held and sorted, and it is
wrong: a commit can be in WAL below that LSN and still be invisible to the first copy's snapshot, while
it waits for a synchronous standby. The decoder outputs every transaction that its snapshot lacks, at
once.
