# Identifying a history by its content

## Problem

A position was a system identifier, a timeline and an LSN. Two standbys that are promoted in turn both become
timeline 2, and a server that is restored from a disk snapshot keeps its timeline. Once the new WAL had passed a
subscriber's position, the subscriber resumed there: in one run 635 commits were skipped and 600 erased ones kept.
The opposite fault existed too. Heartbeats carry every subscriber past the fork of an asynchronous failover, so it lost
slots whose rows were all correct.

## Subscriber against relay

Only the last option was built. The others failed on paper.

| Option | Result |
|---|---|
| Compare whole timeline histories | Equal for a restore, and for two promotions at one LSN. |
| A hash chain over the entries | Relays that start or upgrade at different LSNs have different chains. It adds 8 incompressible bytes to each entry, and changes whenever a release changes an entry's encoding. |
| Random tokens that relays write to the publisher | A fork between two tokens is invisible, and an idle system must write. |
| The last entry of the log before the position | Differs between releases that omit different unpublished rows, and loses a slot for an erased transaction of another slice. |
| **The last transaction that the subscriber received** | Chosen. |

A commit record's end LSN, XID and microsecond already identify everything before it, and every log has them. So the
anchor needs no new log format, no work for each transaction in the relay, and about 18 bytes for each row of
`pgfanout.positions`. It fails only if a clock is set back and repeats a microsecond at the same LSN and XID.

A quiet slice's anchor falls below the log's floor. The first design stored the anchor in the slot for that case. That is
unnecessary: the floor passes a slot only on reports of a subscriber that was admitted to this history. This makes the
admission of reports essential. Before, any report with the right generation advanced the slot, also on a newly promoted
primary that the relay had not yet compared with its log.

Between the anchor and the position, the subscriber has only heartbeats, perhaps of an erased history. Always resuming at
the anchor would be simplest, but moves the stored position below the confirmed one at every reconnection, and so below
a floor that has just risen. The relay instead filters that range, from the slot's confirmed LSN, which is about a second
of log, and asks for a rewind only if it finds a transaction.

That scan makes an outdated anchor dangerous. The first version skipped the position update for a table copy that ends
at the position itself. The next scan found the changes that had been omitted while the table awaited its copy, and sent
them again. The random compatibility test found that within minutes (`TestTableCopyAtPositionMovesAnchor`).

## Relay against publisher

The WAL reader checks each record's link to its predecessor, which seemed to detect other WAL. It does not: a uniform
workload repeats record boundaries, and a failed check only stalled the relay.

| Fingerprint | Why not |
|---|---|
| The last WAL bytes | Zeros after a segment switch. |
| The last record | Many have no timestamp, and recur in an equal workload. |
| The last commit record | Misses a fork after it, and the checkpoint holds the open transactions' rows from there. |
| **All records from the last commit, at most 1 MiB** | Chosen. A batch is scanned backwards to its last commit, so few records are read. |

The log is synced beyond its checkpoint, so the metadata also keeps a fingerprint at or above the log's end.

## Former primaries

Following a former primary automatically would turn an accidental start of the old server, during a restart of the new
one, into the loss of slots. Never following it left no repair but emptying every data directory. The slots are now shown
as lost without being marked, and `resync` is the operator's decision.

## A transaction that commits in both histories

The fault campaign with seed 819 reported "continued after an erased commit". The first guess was a wrongly accepted
position, but the snapshots preceded the second promotion by more than 3 s, and all slots were then lost explicitly. A
transaction was prepared just before the fork, and the load committed it in each history. The checker knows only the
surviving commit record, so it placed the first commit in the new history.

A client could do that by reusing the GID of an erased verdict, or by repeating a `COMMIT PREPARED` without a reply.
During an erasure it now retires GIDs, and follows such a request with `ROLLBACK PREPARED`. Exempting these transactions
in the checker was rejected: that would hide a subscriber that applies a verdict of the new history after erased commits.

## Limits

- A position of 0.1.0, and one that `adopt` stores, has no record in its anchor until its next transaction.
- Every subscriber receives all verdicts, so an erased verdict loses all `two_phase` subscriptions.
- Two histories with equal timeline numbers are not distinguished for a subscriber's own standby or backup that holds a
  position from before a rewind, if the slot has since confirmed a transaction below that position.
