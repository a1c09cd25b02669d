# Schemas on which batches were slow

## Problem

On ordinary schemas that it was not tuned to, the applier reached 0.01 to 0.82 of the rate of built-in replication.
Each had one feature that ended merging, serialized the batch, or multiplied the server's planning.

All figures are ratios to built-in replication from single runs on 8 cores. Those marked * are from a heavily loaded
machine mostly with 40% to 60% of the backlog, where start-up weighs more; they show direction, not size. The first mechanisms
landed together (bb8c7a8), but each workload exercises mainly one. The scheduler changed in the same period.

| Workload | 199f98b | bb8c7a8 | Mechanism |
|---|---|---|---|
| `hot_delete_reinsert` | 0.02 | 24 | A DELETE and an INSERT of one key become an UPDATE, which merges |
| `full_no_index` | 0.25 | 16 | One scan finds all rows of a statement |
| `replica_trigger` | 0.25 | 4.8 | A trigger is a barrier between set-based statements |
| `subscriber_timestamps` | 0.87 | 3.6 | A trigger that only assigns columns is no barrier |
| `tenant_index_skewed_2_percent` | 0.05 | 3.0 | Only the key's index yields the lookup's order |
| `deferrable_unique` | 0.15 | 1.3 | One statement counts the keys at every transaction's end |
| `unique_partial` | 0.12 | 1.3 | A batch ends before a value has many versions |
| `wide_300_two_phase_10` | 0.69 | 1.2 | One mask for all TOAST patterns; 3.2 GiB in the backends became 115 MiB |
| `partitions_365_two_phase_10` | 0.27 | 1.0 | Statements name the leaf |
| `hot_unique_column` | 0.01 | 0.5 | Short batches |

| Later change, by itself | Workload | Before* | After* |
|---|---|---|---|
| Skipped unique values are probed | `hot_unique_column` | 0.6 | 4.9 |
| An UPDATE asserts that it keeps deferrable keys | `deferrable_unique` | 0.9, 1.2 | 3.7 |
| Successive key updates merge | A Zipfian version number in the primary key | 0.8 | 2.8 |
| One worker while hot rows end batches early | Hot rows that cannot merge | 0.65 | 1.3 |
| Generated columns, domains and index predicates are validated | The same hot rows, which now merge | 1.7 | 5.6 |
| MERGE and one worker for tables with triggers | `subscriber_audit` | 0.66 | 0.84 |
| Triggers that only insert into a log share statements | `subscriber_audit` | 0.95 | 1.18 |
| Subscripts in place of `unnest` | `wide_300_two_phase_10`, `fsync=off` | 0.72 | 0.81 |
| Batches of 8 MB, and no plans for short arrays | `tables_2500` | 0.45, 616 MiB | 0.55, 354 MiB |

## Forms of a statement

Microseconds for one execution in a PL/pgSQL loop, best of three, and with planning at every execution:

| One row of four columns | Planned once | Planned each time |
|---|---|---|
| Plain UPDATE, which cannot raise for a missing row | 11.7 | 24 |
| MERGE (chosen) | 14.2 | 32 |
| `INSERT ... ON CONFLICT DO UPDATE` | 14.8 | 26 |
| UPDATE in a CTE | 15.9 | 38 |
| UPDATE by the `ctid` of an ordered lookup | 17.0 | 65 |
| Four rows: MERGE with arrays | 39 | 89 |
| ... by the `ctid` of an ordered lookup | 63 | 112 |

So the test for a missing row costs a fifth, and up to three rows get a statement each, which also saves a plan. MERGE
with `DO NOTHING` in place of the unreachable INSERT took 12.7, but the INSERT is what guarantees an outer join. The
ordered lookup is used only if another index starts with a key column. `ON CONFLICT` would fix the index and route
partitions without planning, but evaluates defaults and NOT NULL on the proposed row, and cannot delete.

With 300 columns and 13 rows, `unnest` took 1,000 to 1,400 µs and subscripts 670 to 710. With 8 columns they were equal.

A plan takes 36 kB for one row of 6 columns and 67 kB for arrays; with 301 columns, 400 and 1,330 kB. A table's catalog
caches add 20 kB. The number of workers follows from these sizes.

## Deferrable keys

Testing only at the end of a batch hides a duplicate that a later transaction removes. Treating the constraint as
immediate fails on swaps, which are its purpose. The count is exact, but needs the rows as the earlier batches leave
them, so the table becomes serial, and it cost as much as the MERGE (16 µs a row each*). Hence the assertion, until a
batch fails. A workload of nothing but swaps stays at 0.8*; built-in replication does not test the constraint at all.

## What remains

- `tables_2500` was measured while the applier still dropped the staging tables of its copy. Each DROP makes a backend
  examine all its plans, and one batch of about five took 6 of the 9.6 s. Reading the definitions took 1.3 s.
- An exclusion constraint with deletes is serial, at about 1: WAL lacks the released values, and the index costs the same
  as in built-in replication.
- Ranges of text or of several columns are not routed; [hash partitions](local-writers.md) were not either. With 128 hash partitions the ratio was 1.2*.
- With frequent PREPAREs, batches have about ten rows, and the commit protocol decides.
- The two exceptions for triggers were [removed](subscriber-triggers.md) later, because they changed results.
