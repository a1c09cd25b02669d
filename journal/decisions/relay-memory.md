# The relay's memory with large rows and temporary tables

## Problem

The decoder, the change log and every stream each copied a large row, and the garbage collector let the heap double. The
catalog's page cache kept the tuples of dropped tables until the publisher's next checkpoint.

## Options for large rows

| Option | Result |
|---|---|
| Split a row into several messages | Not built. Row filters need whole values, and an applier of 0.1.0 could not read them. |
| Share one copy among the streams | Not built. Subscribers that lag at different rows would still hold one each. |
| One budget, held while the row is sent | Not built. A paused subscriber would stop the decoder. |
| One budget, held while the row is filtered into a temporary file | Chosen. The costs are disk space, and that streams filter rows above 64 MiB one at a time. |

A large allocation also starts a collection. `GOMEMLIMIT` cannot do that, because the right limit depends on the row.

## Measurements

Peak RSS of the relay, from `go test ./internal/relay -run '^$' -bench Memory -benchtime 1x`. Each is one run, on 16 cores
with a load average above 200, so the times are omitted.

| Benchmark | 199f98b | Now | Target |
|---|---|---|---|
| Two rows of 500 MiB, one subscription | 5,761 MiB | 1,084 MiB | 1,512 MiB |
| Two rows of 100 MiB, 14 subscriptions | timed out after 2 min | 279 MiB | 712 MiB |
| 30,000 temporary tables, with pruning blocked | 812 MiB | 67 MiB | 512 MiB |

Under that load the new code's first runs of both row benchmarks timed out too: appliers received nothing for 1.5 s and
reconnected. The figures are from a second run with a timeout of 15 min. A copy's rows do not use the budget yet.

## Decoding speed

In seven pairs of `BenchmarkFreight` under the same load, the new code decoded 6% to 12% fewer transactions for each CPU
second, and once 29% fewer. Profiles put 4% more time in the decoder, and 28% more in the unchanged checksum routine, so the
comparison is mostly noise. `frontCache` removed the map lookups of `Resolve` from the profile; its gain was below that noise.

## Many subscriptions, tables and types

`testbed scale subscriptions` pauses 500 protocol clients at 500 positions and schema versions, half of them without two-phase
commit, and then lets all read to the end, which has three rows of 3 MiB. The changes below were made with `--tables 10000`. Each
figure is the relay's peak RSS in one run on a loaded machine, so differences of 50 MiB mean little.

| Change | Before the streams | With them |
|---|---|---|
| Types encoded once, states shared by address, results of 32 KiB, a soft memory limit | 613 MiB | 925 MiB |
| States shared by the hash of their history, shards as slices, one copy of each descriptor | 377 MiB | 753 MiB |
| Above 32 readers, blocks stay in a shared cache and each reader copies 16 KiB; a budget of 64 MiB for large rows | 453 MiB | 629 MiB |
| A limit of the live heap plus an eighth instead of a third. Reverted: the reads took 215 s instead of about 50 | 346 MiB | 613 MiB |
| A limit that ignores garbage which one collection counts as live | 404 MiB | 673 MiB |
| Allocations of wide rows wait for a collection | 344 MiB | 666 MiB |
| Wide rows of the tail take a reservation; the checkpoint's buffer is reused | 363 MiB | 667 MiB |

The last three were guesses at a spike in heap profiles, and none lowered the peak measurably.

On 8 idle cores the final code peaks at 338 MiB with 1,000 tables, and at 629 MiB with 10,000, which misses the target of 512.
With 10,000 new tables the live heap is about 200 MiB before any stream, of which 70 are catalog pages that the publisher's
checkpoints have yet to release. With 1,000 clients and 1,000 tables the peak was 334 MiB, but at a load average of 170 a stream timed
out before that run ended. While all 500 caught up at once, a current subscriber had a p99 lag of 0.47 s.

Alone, a catalog of 10,000 tables needs 355 MiB, a table with 800 columns of an enum of 2,000 labels 47 MiB, and 60 concurrent
requests of 15 MB 61 MiB. Each exceeded 512 MiB in 59b1c9e. Each subscription still has its own index of its slice and its own
routes; 500 subscriptions to thousands of tables were not measured.

## 500 streams and 10,000 tables

f969fc0 peaked at 835 MiB on 8 idle cores. A heap profile of 600 MB, taken instead of further guesses, showed:

| Part | MB | Change |
|---|---|---|
| Three buffers of 256 KiB in each stream without `two_phase` | 193 | The resolver's output follows the stream's share. |
| The checkpoint's buffer and the encoded catalog rows | 105 | The checkpoint has compressed rows and pages. |
| Cached catalog pages | 73 | A page stays compressed from a checkpoint until it is used. |

The two changes to the catalog alone gave 444 MiB, in a run on a loaded machine that timed out after a third of the rows.

The scenario was then made harder: it also has rows of 24 KiB to 2 MiB, and one row in each of the tables. With `--receive-tables`, every stream receives all of them.
A filter kept about 5 KiB for each such table, so f969fc0 would need about 25 GB, and was not run.

| Change | Unpublished | `--receive-tables` |
|---|---|---|
| Filters resolve unpartitioned tables on demand and evict routes. A row above a reader's share is spooled. | 521 MiB* | |
| Readers share Table messages, of which each seek had copied 15 MiB. Wide rows reuse buffers. | | 506 MiB* |
| Routes of unchanged tables copy no columns, and an attribute has half its size. | 454 MiB, unfinished | 528 MiB, while profiled |
| Many streams get half as many routes, and fewer wide rows at once. | **435 MiB** | **496 MiB** |

Each is one run on 8 idle cores. A figure with * is the runtime's sampled total in an unfinished run, which is below the peak RSS.

Sharing slices among streams was not built, because streams at different schema versions would still have one each. The collector runs
almost continuously in these runs. Each stream still indexes all partitions of its slice, which was not measured.

In the earlier scenario, the final code peaks at 401 MiB instead of 835, but the streams needed 588 s instead of 353 s to catch up. Those are single runs
on two machines of the same type. The cause was not profiled. The candidates are the smaller writes without `two_phase`, and the resolvers' cache, which was
halved to 32 MiB, so that more Prepare entries are read again.
