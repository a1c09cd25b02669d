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
