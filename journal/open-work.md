# Open work

`testbed/bugs/list.tsv` has every open script. This file has the rest. "By reading" means that nobody has reproduced the case.

## Wrong answers and privileges, due before any speed work

| Case | State |
|---|---|
| Two columns exchange their names between the publication of a root and that of its leaves, and a `resync` skips the switch, `schema_changes` is `"none"`, or the departed table has left the tree | No script. The stream's case is fixed; see [the remaining cases](decisions/column-and-label-identities.md#exchange-between-a-root-and-its-leaves). |
| A rewrite that converts or lacks the key does not save a local row if its own transaction inserts a row with equal unconverted values | No script; see [saved rows](decisions/saved-rows.md). |
| The owner of a schema replaces a superuser's table in it, and the new table's function runs as the applier's role in a `COPY` or in the write of a partitioned table | Open script `schema_owner_replaces_table`; see [the options](decisions/confinement-roles.md#the-owner-of-a-schema). |
| A TOAST value's OID is reused by a value of equal size, between two transactions that were open at the move | By reading; see [TOAST values](decisions/toast-values.md). |
| A first or added-table copy is visible for 0.1 to 0.7 s without the GID of a transaction in doubt that updates copied rows or fires triggers | As in 0.3.0 and 0.4.0. No later commit is applied meanwhile, but the copy itself can contain later commits. `docs/guarantees.md` states it. |
| `status` exits with 0 and shows `copying` during the automatic copy of a changed file | As for any copy; `wait` does not succeed. |
| A publisher that was abandoned before the upgrade has no epoch; an `INHERIT` that 0.2.0 missed between flat tables is found only by `verify --schema` | The changelog has the step for the first. |

## Costs of the new mechanisms

[The cost of proofs](decisions/cost-of-proofs.md) has the benchmark. The other figures are single runs on a busy machine.

- Freight's catch-up with an ordinary owner is 18% slower than in 0.4.0. Every statement of such a table runs in an executor. Writing them directly is unsafe, because
  `CREATE STATISTICS` and `CREATE INDEX CONCURRENTLY` race with any guard.
- Every rewrite is staged, so that it can save local rows: `ALTER id TYPE bigint` of 500,000 rows took 6.4 s instead of 1.9 s. Two kinds of rewrite save **all** previous rows:
  an owner's table with an array of a domain, and a prepared rewrite without `CREATE` on the schema. A cheaper design is sketched in the decision's file.
- A narrowed row filter saves every removed row. A key conversion moves retired values to the saved rows, unless other columns identify the row.
- The relay's snapshots for TOAST values halve the maximum update rate of one hot row on the publisher, if any filtered table has such values.
- A value that is moved and overwritten while all relays are down, or lost by `VACUUM FULL`, causes a copy of its table. Relays do not exchange values.
- An added table is not swapped while a transaction stays prepared on the subscriber, so it pauses the stream for longer under two-phase load.
- `pg_repack`, and `VACUUM FULL` of a table with only recent rows, cause a copy.
- The write fence needs a pause of long prepared transactions on the slice's tables.

## Stops and small defects without a script

- `check` cannot foresee the stops at a conversion, a new column or a staged rewrite with a less privileged role's type. It has no finding for the stops at skipped renames.
- A text match in a function's string body can needlessly stop a label rename that is unproven, collides, or runs under `schema_changes = "none"`. No scenario checks that the stop names the function.
- A restored inheritance child whose unpublished parent has gained a column stops needlessly.
- The size check of `name` can stop a value that fits: in containers under `EUC_TW` and `EUC_JIS_2004`, and, by reading, in a composite with a `timestamptz`.
- A database-wide `VACUUM FULL` showed `blocked` for a moment in 1 of 101 runs, at the lock timeout of `estimate_saved_row_count`.
- A subscriber's own empty root that enters the slice above retired leaves with rows stops as not empty. Its remedy is untested.
- A prepared transaction that creates a hypertable's chunk makes the subscription `blocked` until its verdict; the manual calls that a delay.
- A killed `promote` leaves a partial write fence. `check` reports it, and `status` does not.
- `verify` finds a `pg_lsn` inside a composite different between PostgreSQL 18 and 19, and skips a table with a pending TOAST move while the subscriber is stopped.
- TimescaleDB before 2.29 is handled by reading its source. The real `safeupdate` library was not run.
- The cursor that limits a backend's memory for rows above 8 MiB in an executor has no regression test.

## Tests

- `.ci/run` has not yet had five consecutive passes, nor a run with an empty Go cache and no installed packages.
- Three scenarios of prepared DDL write the catalogs directly, because current minor releases block that DDL.
- Not tested: a false `repeated_error` at slow entries; the `xmin` in `columnDefaultSQL` on 18.7; a rewrite that is prepared before the upgrade; the remedy of the stop at an earlier release's rewrite.
- No mutation of the applier's time offsets made the case `check` of `TestTimeDefaultEqualsNowInTriggersAndChecks` fail.
- The fixes that the independent tests produced have not been tested independently in turn.
- The history checker has not been run independently against the promises since these changes.

## Not started

- The split of `internal/apply`, the move of the copy source out of `relay/stream`, the renames, and a new `default.pgo`.
- Writing type compatibility, rename detection and the catalog readers once. The mechanisms added about 9,800 lines to `internal/` and deleted 2,300.
- Speed at the peak, copies without a pause, standby appliers, asynchronous failover, `restore_command`, 1,000 subscribers, the `pgoutput` server, and the new manual.
