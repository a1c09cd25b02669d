# Tables by identity, and parents as state

## The problem

In 59b1c9e a name decided everything. A table of the publisher took the subscriber's table of that name if it was empty, and
a new table deleted the rows of a dropped one. Partition DDL arrived as events, of which only "created" existed, and a failed
`ATTACH PARTITION` was ignored. Audits found four kinds of fault:

- A root lacked rows or did not exist, while `wait` and `verify` succeeded, because both look only at the leaves.
- A role that could only create tables on the publisher altered and emptied a subscriber's own tables.
- Rows of a kept partition, and local values across `SET LOGGED`, were lost.
- Bounds of other tenants, and values overwritten before a table was published, reached a subscriber.

## Ownership

`pgfanout.owned_objects` records by OID whether an object was created, provided or retired, and which object of the publisher
it follows. It is append-only: a unique key would make a transaction wait for a prepared one that recorded the same object.
A table in `replicated_tables` counts as provided, so existing subscriptions need no copy.

| Which existing table may the stream take? | Result |
|---|---|
| None without a command | Rejected. Creating a table on the subscriber first is the documented procedure. |
| Any empty one | The fault. |
| An empty one with all published columns | Rejected: a prepared table can predate an added column. |
| An empty one with most of them, whose owner has consented | Chosen. The columns detect accidents; only the owner check resists a deliberate choice of names. |

| A new table has the name of a dropped one | Result |
|---|---|
| Always reuse it | Its constraints reject rows, and its rows are deleted. |
| Always rename it | A nightly `DROP` and `CREATE` would lose the subscriber's grants, and views would read the old rows. |
| Reuse it only if the subscriber has built on it and no column is new | Chosen. Such a table at first kept its constraints; see the review below. |

A retired table may be written locally. Stopping at every return to the slice would break `DROP TABLE` and `ADD TABLE` on a
publication, and a row count at retirement would scan each dropped partition. The record has the retiring XID instead, and the
return compares it with each `xmin`.

## Parents

A change of a partition tree lists every partition with its bound. The applier detaches before the entry's rows, attaches after
them, and then checks the catalog. An event for one partition would be smaller, but a parent that is created later, or after an
upgrade, would then have only that partition. The state costs time in a large tree: 200 new partitions beside 1,000 took 21.8 s
to catch up instead of 12.1 s, and 300 new ordinary tables 10.1 s instead of 8.5 s (one run each, on a loaded machine).

A key that the subscriber would evaluate differently, such as the hash of an enum, would reject rows that arrived before. Such a
parent is an inheritance parent.

Wrong guesses, all found by the generators:

- Former partitions were identified by name, which the same transaction can give to another table.
- Only a parent's change detached partitions, but the parent can leave the slice first.
- A table that awaited a copy received no removals. Its old partitions kept their ranges, and the copy deleted kept rows.
- An empty table with the parent's name was always used. One that was prepared for the root's rows has other ranges and types.

## Values before publication

Copying every table that is published in its own transaction would turn the usual migration into a copy. The filter cannot
decide later, because it has sent the inserts when it sees the update. The decoder therefore marks a new table whose rows are
overwritten, and only a later catalog change that can publish it makes its values unknown.

## Extension tables

Mirroring `pg_depend` would identify them, but adds the largest catalog to every checkpoint, and a subscriber that needs no
PostGIS would stop. The repair SQL creates the extension and moves the rows instead.

## The generator

`testbed compat --hierarchies` failed in 8 of 8 rounds on 59b1c9e, each at a missing parent.

## An independent review

It ran fresh seeds, and scenarios modeled on pg_partman, pgslice, blue-green swaps and a schema for each tenant. Of the first
11 fresh rounds of `--hierarchies`, 8 failed. The scenarios are in `table_swaps.txt` and `partition_references.txt`.

| Finding | Cause and correction |
|---|---|
| Dropping a partition silently dropped the foreign keys of its root | A dropped table loses its keys, and an inherited one was dropped where it is defined. The partition now loses it after the `DETACH`. |
| Rotating partitions that a foreign key connects stopped permanently | `ATTACH` and `DETACH` check keys in a replica session too. Refused statements are repeated after the rows, until none succeeds. |
| A view silently read the table that a swap had renamed | A rename records the former name if the table has a reader, and the next table of that name stops. |
| A reused table kept the constraints, defaults and some types of the dropped one | They are removed at the reuse. Removing them at the `DROP` would identify them by name, but would harm a subscriber that takes the table over. So a local `CHECK` on replicated columns goes too. |
| Partitions kept old bounds after their root left the slice (seed 7004), or at a switch of `publish_via_partition_root` | Targets and parents were each compared only with their own kind. |
| A row sometimes found no partition; probably also seed 5000 | The overlap error names two partitions, and map order chose one. |
| A partition that was renamed and detached together kept its name and range below a root (seed 9301) | It was retired under its new name. |
| Two partitions could not exchange their ranges below a root | All moving members are detached together, in a savepoint. |
| A table that became the first partition of its successor had no root if it had a local or generated column | A new parent takes such columns. |
| `ADD VALUE` stopped at a type "of the subscriber's own" | Inherited columns counted as local, and a new partition marked its root's column as created. |

The generator had taken an applier that panicked for one that it had stopped, and reported only the differences that followed.

Cases that passed unchanged: tenants that are renamed, dropped and created again; a retention schema; repeated swaps under default
privileges; a swap and its reversal with listed tables; a subscriber that rotates the same partitions itself.

`TRUNCATE` of leaves that a partitioned table's foreign key references stopped, because the root was not in the statement. A
[second review](columns-and-types.md#objects-in-the-way-of-a-conversion) corrected that.

Plain seed 9106 stopped at the hand-over of an enum, whose existing column enters a column list after `ADD VALUE`.
A copy into all columns that contain a type now hands it over, if they are in one table.
Seeds 9403 and 9406 of `--hierarchies` stopped at an overlap: below an unpublished parent, a partition takes the range of one that is outside
the slice. In 9406 the printed `DETACH PARTITION` used a name that the stopped transaction had not yet committed.
The relay sends no bound outside the slice, so the overlap itself now detaches such a partition. Where the stop remains, its SQL
takes the names from another connection.

### The cost of a new partition

CPU seconds to catch up 200 new partitions beside 1,000, with two inserts each. One run each on a loaded machine, so they locate
the cost and are no benchmark.

| | Relay | Applier | Subscriber |
|---|---|---|---|
| 59b1c9e | 2.0 | 1.2 | 6.0 |
| Parents as state | 6.6 | 4.0 | 12.6 |
| With cached bounds, and one read of the siblings instead of three | 3.3 | 1.9 | 6.9 |

A message with only the changed partitions was rejected, because it gives up the check of the whole parent. The remaining read takes
4 ms, and PostgreSQL's own `ATTACH PARTITION`, which also grows with the siblings, takes 8 ms. Below a published root, the subscriber
used 16.4 s against 14.5 s for 59b1c9e; most of the statement time reloads the root's model.
