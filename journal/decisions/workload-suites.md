# Suites of workloads

## Problem

Release 0.1.0 (199f98b) was fast on its own five workloads, and had a geometric mean of 0.26x of built-in replication on the 15 of
`workloads/untuned`. Fixing those alone would repeat the mistake, so two more suites were written without reading the fixes.
Their scripts need all of pgbench's and psql's commands, so the benchmark runs those programs instead of extending its own parser.

## First results on each suite

One run each, on 8 cores.

| Suite | Commit | Geometric mean | Worst |
|---|---|---|---|
| `untuned`, 15% of the sizes in `cases.tsv` | db3a01f, with the applier of 0.1.0 | 0.33x | `hot_unique_column` 0.03x |
| `applications` | db3a01f | 1.89x | `subscriber_timestamps` 0.87x, `bulk_statements` 1.02x |
| `services`, unseen by any fix | 4563573 | 2.14x | `subscriber_audit` 0.73x, `stock_two_phase_20` 1.06x |

The worst of each were then worked on ([statements](statement-cliffs.md), [scheduler](applier-scheduler.md)), so no suite is unseen any
more. At 15a93c5 the means are 2.62x, 2.46x and 2.44x, against a target of 2.5x. Those figures are from a superuser's tables on a disk.

## Release 0.5.0 against 10f5c061

The production setup on 8 cores and tmpfs, at 3bcfba67. Each mean is of the medians of three alternating runs, and [the manual](../../docs/performance.md#workloads) has each workload.

| Suite | 10f5c061, times built-in | 0.5.0 | Ratio | Slower than 10f5c061 by more than 15% |
|---|---|---|---|---|
| `sample` | 2.69 | 2.81 | 1.05 | |
| `untuned` | 1.57 | 1.94 | 1.24 | `hot_rows_two_phase_10` 0.60, `wide_300_two_phase_10` 0.71, `tpcc_two_phase_10` 0.80, `tables_2500` 0.81, `deferrable_unique` 0.84 |
| `applications` | 1.76 | 1.87 | 1.06 | `upsert_rollups` 0.70, `ledger_two_phase_33` 0.71, `three_unique_indexes` 0.84 |
| `services` | 1.61 | 2.25 | 1.40 | `stock_two_phase_20` 0.79 |
| `indexes` | 2.33 | 2.64 | 1.13 | `exchanged_values` 0.77 |

No mean has fallen. Without `subscriber_audit` and `leaf_partitions`, or without `hashed_root`, those of `services` and `indexes` would have, by a few percent. The known cost is that of the [executor](executor-calls.md#between-two-commits).
On a busy machine, `hot_rows_two_phase_10` was also about a quarter slower with a superuser's tables. Its PREPAREs now sleep on workers of their own, which may cost more than it saves where a flush is free. That was not tested.

## What is missed

- Six workloads are below 1x. Five are dominated by prepared transactions. Where each PREPARE needs the previous verdict, both systems pay two
  serial flushes, and the applier adds SQL statements to that path. `hot_rows_two_phase_10` gave 0.65x to 0.96x on the 8-core machines and 1.37x on 8 cores of
  the 32-core one. `ledger_two_phase_33` gave 0.55x to 0.99x and 1.26x.
- On one 8-core machine, three alternating runs of `hot_rows_two_phase_10` gave 10,392 txn/s by default, 8,954 with `busy_wait = false`, 11,384 with `true` (the default there, so that difference
  is noise), 10,288 with 2 connections, 11,368 with 4, and 13,259 for built-in replication. No setting closes the gap.
- `tables_2500` spends seconds on loading tables and planning. It was 0.53x to 0.70x at half the backlog.
- The backlogs of `untuned` were raised until built-in replication needs two seconds or more. Shorter ones include more of the applier's start, and give lower ratios.

A first guess was that single runs suffice. The first contender also touches a new machine's memory for the first time, and one variant's rate drifted by 60%.

## Outage and larger backlogs

One run each, on 8 cores. The outage lasts 60 s at half of built-in replication's catch-up rate (`--outage 60s --scale 0.5`, f0cb03d). The load ends
60 s after it, so the four workloads above 60 s were not current until after the load. The last column compares `--scale 3` with `--scale 0.3` at 15a93c5;
the target was at most 12x. `verdict_storm` keeps every transaction prepared, and exceeds `max_prepared_transactions` in both tests.

| Workload | Current after the outage, s | Time for ten times the backlog |
|---|---|---|
| `hot_rows_two_phase_10` | 71.8 | 18.6x |
| `unique_expression_two_phase_10` | 64.0 | 5.9x |
| `tables_2500` | 15.8 | 2.1x |
| `verdict_storm` | not run | not run |
| `partitions_365_two_phase_10` | 59.1 | 8.7x |
| `wide_300_two_phase_10` | 36.2 | 8.7x |
| `unique_partial` | 8.28 | 8.4x |
| `tpcc_two_phase_10` | 20.0 | 8.5x |
| `tenant_index_skewed_2_percent` | 4.09 | 3.3x |
| `deferrable_unique` | 2.54 | 4.5x |
| `truncate` | 6.87 | 6.1x |
| `replica_trigger` | 2.57 | 5.6x |
| `hot_unique_column` | 1.16 | 7.1x |
| `hot_delete_reinsert` | 1.03 | 4.7x |
| `full_no_index` | 0.40 | 2.3x |
| `ledger_two_phase_33` | 92.9 | 22.4x |
| `exclusion_bookings` | 37.7 | 7.1x |
| `cascading_carts` | 33.6 | 8.4x |
| `three_unique_indexes` | 36.7 | 9.5x |
| `bulk_statements` | 11.0 | 8.3x |
| `mixed_types` | 4.49 | 4.4x |
| `searchable_articles` | 10.3 | 9.6x |
| `moving_partition_keys` | 3.48 | 5.2x |
| `subscriber_timestamps` | 5.71 | 5.8x |
| `upsert_rollups` | 2.97 | 4.2x |
| `stock_two_phase_20` | 96.6 | 11.2x |
| `subscriber_audit` | 25.0 | 8.5x |
| `versioned_rows` | 11.7 | 11.0x |
| `keyless_links` | 7.60 | 8.3x |
| `leaf_partitions` | 17.4 | 6.0x |
| `tenant_schemas` | 2.77 | 2.3x |
| `outbox` | 13.8 | 8.1x |
| `follower_feeds` | 23.8 | 8.8x |
| `renumbered_keys` | 3.03 | 5.4x |
| `gapless_numbers` | 0.54 | 5.4x |

The two workloads far above 12x were not profiled. Their rates also vary by a factor of 2 between equal runs.
