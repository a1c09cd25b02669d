# Staged copies

## Problem

A copy was one entry of the stream, applied by one backend in one transaction after `DELETE`
([relay-copy.md](relay-copy.md), [initial-copy-speed.md](initial-copy-speed.md)).

- The stream omitted a table until its copy, so readers saw parts of transactions: 73 of 600 snapshots after a
  partition was dropped, and all of them while a copy failed.
- `DELETE` removed archived rows, another subscription's rows, and the values of subscriber-only columns.
- The copy held its locks on the publisher to its end. DDL queued behind it, and writers behind the DDL, for 27 s in one test.
- Any interruption restarted it.

## Where the rows go until the switch

Prototypes in SQL on PostgreSQL 18: a million rows of about 90 bytes in eight ranges, with indexes on a sequential
bigint, on random text and on two columns. Parallel index workers were off. The machine had a load average of about 200, so
the figures are CPU seconds of one run, and only their ratios count. The critical path assumes a core for each backend.

| Design | All backends | Critical path | Result |
|---|---|---|---|
| One backend, indexes maintained | 22.0 | 22.0 | Built-in replication, and the earlier copy without ownership. |
| Ranges held as prepared transactions | 27.4 | 3.6 | The shortest path, and needs no ownership. But eight commits are not atomic, a crash between them shows some rows, and `max_prepared_transactions` is 0 by default. A row that moves between two snapshots would also block its own duplicate. |
| Staging table, then `INSERT ... SELECT` | 1.4 + 22.9 | 23.1 | Kept for tables that the role does not own. It costs 10% more than the first, and resumes. |
| The same, with the indexes dropped and built | 1.4 + 9.8 | 10.1 | Kept for owned tables with views or foreign keys. |
| **Staging table with its own indexes, swapped by name** | 1.4 + 6.9 | 5.1 | Chosen where possible. The swap took under 10 ms. The path is the text index, which parallel workers shorten further. |
| The same, attached as a partition | 1.4 + 6.9 | 5.1 | As fast, but the subscriber's table would have to be partitioned. |

A hidden schema is the swap by another name: renaming a schema would also move the objects that are not copied.
Only the swap and the two `INSERT` variants were built into the product.

## The swap is not MVCC-safe

The first design assumed that an exclusive lock hides the staged rows. It does not. A `REPEATABLE READ` reader resolves names
with the current catalog, so one whose snapshot was taken during the load would find the new table with only the ranges
that had committed by then. Hence these rules:

- The commits that the snapshot lacks go to the staging tables and commit first. The swap then waits for all older snapshots.
- All tables of a copy are swapped or none. Otherwise a snapshot from just before the switch would see the swapped tables full and
  the others empty. For the same reason a held stream never swaps.
- A subscriber with a standby never swaps, because the standby's snapshots cannot be awaited.
- A subscriber-only default such as `pg_current_xact_id()` prevents the swap. The history checker polls by such a column,
  and would miss rows whose XIDs had committed long before they appeared.

## Resuming

| Option | Result |
|---|---|
| Keep one exported snapshot | It does not survive the relay or the publisher. Kept for tables without a key. |
| Key ranges, each with its snapshot, and replay by range | The relay would have to compare keys in the publisher's collation. Not built. |
| Ranges of any snapshot, and replay as upserts | An update that changes a key and leaves a TOAST value unchanged can lose that value. Not built. |
| **Block ranges of any snapshot, then read every changed key again** | Chosen. An unmodified row stays in its block while the file is the same, and the log has the keys of all others. |

The same refresh shortens the switch of an added table: it repeats until a round takes under 500 ms.

## Replacing a table that is nearly right

The same table, with 1% of its rows wrong, after a checkpoint:

| Statement | CPU, s | WAL, MiB | Heap, MiB |
|---|---|---|---|
| `DELETE` and `INSERT` | 25.6 | 617 | 89 to 177 |
| Three joins by key, rows compared as text | 7.3 | 162, mostly page images | 88 to 88 |

With `record_image_eq` the joins took 4.6 s, though on a table that no longer differed. `UPDATE` cannot exchange two unique
values, so a table with a second unique index, or none, has its differing rows deleted and inserted with their local columns.

## The slice in force

Streaming the intersection of the earlier and the later filter would never hold the stream. But rows that only the earlier filter
passes would stay visible without their changes, which is a prefix under neither. The stream therefore continues only where the later
slice provably contains the earlier one (`nodetree.Implies`).

A prepared transaction that updates a copied row cannot be prepared before that row is visible. One that only inserts can, and is.

## Faults found on the way

- Sixteen workers on one table wait for its extension lock, which the applier took for a wait that cannot end, and canceled.
- A publisher that was down for two seconds made a copy `blocked`, and kept the applier on a relay that could not reach it.
- `ANALYZE` fails on a `vector` column with values of two sizes, which stopped a copy. Statistics are now optional.
- When readers delayed a swap for 500 ms, the copy fell back to `INSERT` at once. On an overloaded machine the other tables
  then lagged by 18 s for a table of 256 MiB. The stream now continues, and the swap is tried ten times.
- A copy without a position met the publisher's later columns and partitions, which no stream had delivered. It now reconciles them.

## Speed

`testbed bench copy copy-large copy-uneven --scale 0.5` at abd2e71, twice, on 32 idle cores with `fsync = on`:

| Tables | Ratio to built-in | Staging, s | Indexes, s |
|---|---|---|---|
| Eight uneven ones with three indexes each, 4.9 million rows | 7.95 and 6.99 | 1.1 | 2.1 to 3.3 |
| One with a sequential key, 10 million rows | **2.26 and 3.10** | 3.2 and 2.5 | 4.3 and 2.2 |
| Freight, about a million rows | **2.0** | 0.34 to 0.5 | 0.34 to 0.5 |

The target of 5 is missed for the last two. Built-in replication appends to a sequential key cheaply, and took 17.5 and 15.4 s, so the
whole copy would have about 3.2 s. One backend merges and writes a B-tree however many sort it, and that build alone took 2.2 s or more.
The start and the switch add 0.3 s, which is a quarter of the freight copy.

Three later changes have not been timed on an idle machine: memory and workers for index builds by table size (274f023), one `COPY` for a
range instead of one for 256 KiB (f5e7fa0), and batched preparation of tables. Before the last, 2,501 tables of 200 rows took about 60 s
on 8 cores, against 11 s without staging.

`testbed scale copy` ran once at each size, on tmpfs and 16 cores with a load average of 250 to 320:

| Size | Transfer lost to one kill, s | Relay and applier RSS, MiB | Longest lag of another table, s |
|---|---|---|---|
| 1 GiB | 2.5 to 3.6 | 195 and 174 | 0.82 |
| 3 GiB | 1.7 to 3.1 | 222 and 191 | **20.3**, against a limit of 1; the cause was not determined |
