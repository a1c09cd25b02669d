# The cost of rows

## Problem

The target is a geometric mean of 4x built-in replication on workloads that the applier was not tuned for. No such suite was left, so
`workloads/sample` was written first, measured at f969fc0 (2.73x), and not profiled. Everything below was tried on the other workloads.

## Method

`testbed bench --keep` leaves a subscriber that has yet to apply the backlog. Each run applied it to a new copy of that database, so variants alternated
within seconds. Figures are medians in milliseconds on 8 cores, of three to nine runs; equal variants differ by up to 10%. Statements were timed with `pg_stat_statements`.

## What bounds a catch-up

| Part | Measurement at f969fc0 |
|---|---|
| Start | 78 ms to the first row and 120 to the last worker, of 400 to 1,300: recovery 35, the stream 10, a second connection 8, table definitions 22 |
| Applier | 9% to 21% of all CPU time. The planning goroutine has 46% of that on freight, and half of its time is the tracker's cache misses and page faults |
| Backends | The rest. No function exceeds 13%: B-tree comparisons, buffer lookups, locks, index deletion. `array_unnest` has 1%, and the kernel 19% to 26%, mostly for wake-ups and first touches of shared memory |
| HOT updates | 11% on `tenant_index_skewed_2_percent`, and 87% with batches of 64 KiB. Seven open batches leave versions on every page, and none can be pruned |
| Planning | A fifth of the CPU time with 300 tables, and a sixth with 128 partitions, since each backend plans each statement |
| One backend | `exchanged_values`, `unique_partial`, `exclusion_bookings` and `reordered_lists` spend 79% to 90% of the run in its row statements |

The roofline of a parallel workload is its CPU time divided by 8 cores. Freight (6,850 ms of CPU in 1,187) reaches 72% of it, and 80% without the start; workloads of scattered updates
reached 45% to 65%. The idle share is not available, though: five workers were as fast as seven (geometric means of 3.20x and 3.14x on six workloads), and ten were slower (2.97x).
On 32 idle cores, 14 workers were 6% to 17% slower than seven on each of four workloads. The backends sleep on buffer, WAL insertion and extension locks.

## Changes

| Change, by itself | Workload | Before | After |
|---|---|---|---|
| A verdict keeps the unique values that its transaction kept, and a PREPARE sees them | `three_unique_indexes` | 2,123 | 1,814 |
| An UPDATE of an unknown row awaits no earlier batch's DELETE | `unique_expression_two_phase_10` | 2,100 | 1,736 |
| A prepared DELETE does not wait for the previous one | `unique_expression_two_phase_10` | 1,304 | 1,205 |
| A batch ends at 12 unmerged versions instead of 32 | `unique_partial`; `exclusion_bookings` | 1,513; 1,711 | 1,306; 1,377 |
| INSERTs beside a second unique index get their own statement | `events` | 856 | 724 |
| Tuples are preloaded before they are encoded; the applier's CPU time | freight | 1,460 | 1,270 |
| The tracker reuses its slots; the applier's CPU time, and MiB of RSS | freight | 1,330; 150 | 1,290; 140 |
| | `order_lines` | 430; 84 | 380; 76 |

The first two and the preloading were in one build. Neither of the last two changed freight's rate measurably. The lower limit of versions slowed none of
`hot_unique_column`, `caseless_emails` and `versioned_rows`.

## The size of a batch

Small batches keep updates HOT, and large ones merge hot rows and sort INSERTs. No fixed policy won: over eleven workloads, growth by 1/4, 1/16 and 1/64 of the stream gave 2.74x, 2.79x and 2.79x.
Slow growth whenever few operations depend on the previous batch cost freight 6% and `follower_feeds` 12%, so it also requires that at most half are INSERTs.

| Workload | Fast growth | Slow growth for such batches | They shrink the size (chosen) |
|---|---|---|---|
| `tenant_index_skewed_2_percent` | 1,259 | 792 | |
| `versioned_rows` | 1,325 | 1,063 | |
| `keyless_links`; `mixed_types`; `wide_rows` | 822; 668; 661 | 765; 635; 674 | |
| `tenant_index_skewed_2_percent`, ten times the backlog, on 32 loaded cores | 9,907 | 10,907 | 7,029 |
| ... its HOT updates | 50% | 56% | 95% |

Slow growth was tried first, and only postponed the large batches. The short backlogs were not repeated with the chosen rule.

## What failed

| Variant | Workload | Without | With |
|---|---|---|---|
| Sorted rows in shuffled runs of 64, so that backends do not follow each other through the pages | `pgbench`; freight | 978; 1,121 | 944; 1,145 |
| Huge pages for the applier's heap; its CPU time | freight | 1,460 | 1,680 |
| All workers connect at the first request | nine workloads | 3.21x | 3.14x |
| 24 MiB of queued batches instead of 40 | freight | 1,072 | 1,158 |
| Batches of 64 KiB | freight; `order_lines` | 1,187; 490 | 2,094; 1,555 |
| Binary COPY for arrays of built-in types | `mixed_types` | 595 | 585 |
| A NULL key spares the INSERTs of a MERGE their lookup | `unique_partial`; `versioned_rows` | 1,492; 1,059 | 1,398; 1,090 |
| A batch ends at 12 versions of a value, or at 128, instead of 32 | `exchanged_values` | 2,397 | 2,438; 2,513 |
| A statement for each of up to three rows | `exchanged_values` | 2,397 | 2,261 |

`default_toast_compression = lz4` on the subscriber took `documents` from 1,003 to 850. The applier does not set it: it changes how the user's data is
stored, and which values fit an index.

`exchanged_values` passes a temporary value through every transaction, and the unique index serializes its writers. Replacing the two UPDATEs of such a row by
a DELETE and an INSERT would spare a third of the writes, but local writers and downstream publications could tell. It was not built.

## Result

Ratios to built-in replication on `sample`, on 8 cores. Each version alternated with built-in replication, f969fc0 twice and the later one three times, but not with the other version.
The later one includes the applier's other changes, and its last five workloads ran on another machine.

| Workload | f969fc0 | After |
|---|---|---|
| `chat` | 3.16 | 3.68 |
| `checkout_two_phase_2` | 1.81 | 1.90 |
| `telemetry` | 4.38 | 5.87 |
| `helpdesk` | 3.36 | 3.97 |
| `wallets_two_phase_5` | 1.44 | 1.72 |
| `wiki` | 3.61 | 3.59 |
| `rides` | 2.54 | 2.45 |
| `contacts` | 2.73 | 3.05 |
| `logins` | 3.15 | 3.25 |
| `metering_two_phase_1` | 2.38 | 2.61 |
| Geometric mean | 2.73 | 3.02 |

The target of 4x is missed, and so is freight's 10x. Nothing was built for `tables_2500` or `reordered_lists`.

In three alternating runs, `unique_expression_two_phase_10` is at 1.15x and `exchanged_values` at 0.79x; single runs of the latter at f969fc0 gave 0.82x to 1.14x.
With ten times its backlog, `tenant_index_skewed_2_percent` went from 3.4x to 7.4x, in one run each. Longer backlogs give higher ratios anyway: `mixed_types` reached 5.6x at f969fc0.

## Wrong guesses

- Most sleeps of `pgbench` are in `heap_update`, which looked like backends meeting on the same heap pages. Shuffling did not remove the cost. The page of the visibility map is the next suspect.
- More cores were expected to permit more workers.
