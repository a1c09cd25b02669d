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
