# Stopping where the history of DDL is incomplete

## Problem

In three places the code lacked a part of the publisher's DDL, assumed that nothing had happened there, and continued. The designs below came from reading the code; I ran each against its script.

## Names before `adopt`

See [the bug](../bugs/adopt-repeats-superseded-exchange-of-names.md). The relay now reads the range, instead of comparing its two ends. It answers in parts of one second, so a backlog of any
size stays within the timeout of a request. Each part compares with the names at the start, so the relay keeps no state between two parts.

## Inheritance

Release 0.2.0 logged no inheritance. After a missed `NO INHERIT`, the subscriber's parent returned the rows of a former child, and nothing detected it
(`upgrade/upgrade_omits_inheritance_change.sh`). A child that 0.3.0 had created from such a backlog lacked its parent (`upgrade/backlog_child_lacks_parent_after_second_upgrade.sh`).
Both catalogs equal one that an operator can have arranged, so no rule can repair them.

| Option | Why not |
|---|---|
| Follow the publisher at the upgrade | It changes the result of a deliberate hierarchy's queries. |
| Compare when the definitions of 0.2.0 are completed | An installation of 0.3.0 or 0.4.0 has passed that entry. |
| Compare at every start, or in `verify` | Each deliberate link would need a permanent record, although the present release misses no link. |
| Compare with the publisher's present catalog | A backlog explains a difference. Only `check` does that, and so only warns. |
| **Compare once, at the applier's position, and stop** | Chosen. A migration marks every subscription that has a position. |

A difference counts only if the applier would have followed that DDL. That excludes kept partitions, partially published tables, flat tables that the operator has provided, and a child that was linked
and then separated. My first version also stopped at a child whose column list omits a column of its parent. `--create-tables` does not link that child, so the stop was false, and its SQL could not succeed.
The remaining gap is an `INHERIT` under 0.2.0 of a provided child whose parent has no other child on the subscriber. It equals flat tables, which are ordinary; `verify --schema` reports it.

The position can precede the entry that announces the definitions, or await a copy. The applier then streams, and restarts its session when it can compare. No `wait` succeeds meanwhile.

I expected the repair SQL to wait forever for a prepared transaction that only the stopped stream ends. It does not: the variant `prepared` of `upgrade/upgrade_keeps_missed_inheritance_change.sh`
passes, because the recovery of each retry rolls back a prepared transaction for which DDL waits.

## A PREPARE before the announcement

The change log of 0.1.0 has no partition keys. An upgraded relay reads them, but announces them only with its first Commit entry. A PREPARE before that described a new partition
below a root without a key, so the applier could not create the partition, and stopped at its first row.

The script had failed in 2 of 24 runs. Locking the relays' tables, so that nothing commits, was not enough to make it fail: the upgraded relay decoded an earlier commit again, beyond the end of its log.
With a checkpoint after the lock it fails. So does the simpler `upgrade/prepare_before_announcement_lacks_partition.sh`, whose transaction is prepared while the only relay is stopped.
From 0.2.0, whose log has the keys, all its variants passed without a fix.

| Option | Why not |
|---|---|
| Deliver every such transaction at its verdict, by a copy of no table (the first design) | Not built. It gives up a PREPARE that can be delivered exactly. |
| Announce in an entry of its own before the PREPARE | Not built. The PREPARE can be the first record after the log's end, which leaves no LSN for that entry. |
| Announce all definitions in the Prepare entry | Not built. The subscriber would alter unrelated tables in a transaction that can stay in doubt, or roll back. |
| **Add the partitioned ancestors to the change of the PREPARE and its verdict** | Chosen. Three of the four failing variants then passed. |

In the fourth, 0.1.0 had already decoded the `CREATE TABLE`, without the bound, and no query can see the bound before the commit. That PREPARE now omits the table's rows,
and the existing path reads the bound at the verdict and copies the table. I first logged it without any schema, as 0.1.0 would have; the entry was then empty, and the subscriber lacked the GID.

## Independent test

A model that had not written these mechanisms upgraded from 0.4.0 with an ordinary applier role and a transaction in doubt. An undamaged hierarchy with `INHERIT` and `NO INHERIT` in its backlog did not stop,
although `check` warned of the link whose removal was in that backlog. A parent that had entered after its children stopped once, and the repair SQL worked. The comparison now also covers a provided child of a
parent that the applier has created; see [entering links](entering-inheritance-links.md).

`adopt` with a subscription's credential, under load, accepted a backlog with an unrelated rename and with the rename of a partition, and refused an exchange of columns.

The size check of `name` held for the stream, `repair` and added columns, from LATIN1, EUC_KR and UTF8. It was wrong for a staging table without the subscriber's types, which a created table and most later copies have:

- A `name` in a composite type or in an array of domains was staged as text, and the installation truncated it silently.
- A plain `name` was staged as `name`, so the copy stopped even after the advised change to `text`. That change itself causes a copy.

Every `name` is now staged as text, and the installation fails if a long non-ASCII value prints differently in the subscriber's type. A check in the applier was rejected, because
it cannot know which type the column will have at the installation. The comparison can stop falsely at a composite value that also has a `timestamptz`, between two encodings and outside UTC.
