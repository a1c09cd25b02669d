# The remaining gaps of the row path

## Problem

Several workloads were at or below built-in replication, or slower than at 10f5c061. All figures here are from one or two runs on a busy machine, so CPU times and profiles count for more than rates.
[Triggers](batched-triggers.md) and [executor calls](executor-calls.md#parameters) have their own files.

## Fixed

| Workload | Cause | Change | CPU time of the backends, ms |
|---|---|---|---|
| `hot_delete_reinsert` | Each INSERT and DELETE of one key left a probe in its own round: 34,000 statements | The next INSERT replaces the probe | From 623 and 717 to 234; 10f5c061 took 319 to 545 |
| `truncate` | A repeated TRUNCATE became a DELETE only on a superuser's table | The DELETE runs in the executor | From 2,081 and 2,790 to 923; 10f5c061 took 1,533 to 1,630 |
| `tables_2500` | A round trip for the executor of each table | One for each role | The queries took 265 ms; the gain was not measured |

## Measured, and not changed

| Subject | Finding | Why nothing was built |
|---|---|---|
| Exclusion constraints | The GiST index takes 71% of the one backend's time, and built-in replication does the same work. So a serial applier can gain at most 1.4x. | WAL lacks the room of a deleted booking, so every INSERT follows all earlier DELETEs. A prototype that tested only a batch's final rows reached 2.2x, but hides transient conflicts, against P4. |
| Exchanged unique values | The indexes take 43%, and a transaction needs its own statement, because it changes one row twice. | Skipping the intermediate value needs the same relaxation, or a count like that of deferrable keys, which was estimated to cost as much as it saves. |
| Deferrable keys (`reordered_lists`) | The count of the keys takes 30%. | Built-in replication does not enforce these constraints at all. |
| Many INSERTs (`upsert_rollups`) | The backends take 45% more CPU time than at 10f5c061, probably because an executor cannot use COPY. | COPY outside the executor is [unsafe](confinement-roles.md#the-direct-path). |
| 300 columns with PREPAREs | The profile is flat; starting the plans takes 20%. | |
| The start of a session | About 0.2 s, against 0.04 s for built-in replication: some 60 queries of at most 5 ms, and the check of the files with 15 to 29 ms. | Each proves something. Two of three digests of the store's functions were redundant, and are gone. |
| The first copy of 2,500 small tables | About 90 s, or 36 ms for each table, in some 15 statements of which none dominates. The whole benchmark took as long with 10f5c061. | |
| Cold data | `cold-data --scale 0.25` gave 18,313 and 23,473 txn/s, against 3,825 for built-in replication. With 16 instead of 6 parallel batches, of which the pool permits 10, it gave 23,040 and 24,394. | The disk was the limit. In an earlier SQL experiment, prefetching by a bitmap scan gained 1.7x with `io_method = sync`, but only 1.15x with the default of PostgreSQL 18. |
| Lag at light load | A batch needs six statements and one guard for each table. An earlier trace found 154 µs in the relay and the applier. | The executor call adds at least 70 µs, and no design without it is safe. |
