# Open work

`testbed/bugs/list.tsv` has every open script. This file has the rest. "By reading" means that nobody has reproduced the case.

## Remaining wrong answers and privileges

| Case | State |
|---|---|
| Before PostgreSQL 15.20, 16.16, 17.12 and 18.7, the owner of a schema renames it just as a `TRUNCATE`, DDL, a copy or `repair` starts, and the applier's role is no superuser | A known issue without a script. PostgreSQL offers that role no lock; see [name guards](decisions/name-guards.md#what-remains), which also lists three narrower races, by reading. |
| A first or added-table copy is visible for 0.1 to 0.7 s without the GID of a transaction in doubt that updates copied rows or fires triggers | A documented limit, with [a proof](bugs/gid-absent-after-copy.md) that the copy must precede that PREPARE. |
| With `track_commit_timestamp = off`, an archive mixes in a clone's segments, and both changes of server fall on the end of a full segment at equal LSNs | Undetectable; `check` warns of the setting. See [the WAL archive](decisions/wal-archive.md). |
| While an unlogged or foreign partition has rows of the slice, the state and its metric stay `streaming`, and `wait --lsn` succeeds | `wait`, `status` and `verify` exit with 7. |
| `wait_for_lsn` without its `timeline` after a failover that erased commits which the subscriber has, or after a restore of the publisher that keeps the timeline | It can confirm a later commit too early, until `resync`. [The manual](../docs/waiting.md) has both limits. |
| A table is renamed on an idle subscriber | The state was still `streaming` after 12 s, and `wait` exited with 0. |
| A pgoutput client that starts at `0/0` gets no warning if its relay dies during an asynchronous failover | See [the pgoutput server](decisions/pgoutput-server.md). |

## Speed: unmet targets

All figures are medians of three alternating runs on 8 cores, in the production setup, unless noted.

- **On separate virtual machines of 8 cores, analytics and billing have little or no headroom at the whole peak** (single runs; see [where the time goes](where-the-time-goes.md)). Only five warehouses meet a p99 lag of 50 ms.
  Analytics has 1.0 s while its host withholds 1% of the CPU time, and 19 s at 17%; billing has 5.6 s at 7%. Both drain a backlog at 39,000 to 58,000 txn/s instead of 120,000, in 3 to 4 times the hardware's limit.
  One failed batch stalls such a subscriber for 1.2 s. The live publisher reached only 20,200 txn/s, so the peak ran from recorded WAL, without a publisher's standby. Its power loss dropped no unsynced writes.
- **With 5,000 transactions in doubt, 16 cores reach about 81,000 txn/s**, against a target of 120,000. By [the trace of the critical path](decisions/critical-path.md), the verdicts alone permit 110,000 to 116,000.
  None of twelve designs gained on both 8 and 16 cores. The combination of those that gain on 16 is unmeasured, and long waits for `WALWriteLock` in some 16-core runs are unexplained.
  While only prepared transactions have written an empty table, each still spends 1 to 2 ms in `record_written_leaves`.
- Autovacuum slows billing from 66,000 to 39,000 txn/s on separate machines, so that it falls 2 to 6 s behind the peak each minute. The reverted 6cfdf941 may help, and was not measured there.
- On 8 cores, one of three runs had 71% of its mean in its slowest 4 s, against a target of 75%. Other benchmarks used other cores of that machine meanwhile.
- The suite `sample` reaches 2.8x of built-in replication on tmpfs, against a target of 4x, and freight with 1% two-phase transactions 3.5x, against 6x.
- **Some workloads are slower than in 0.4.0:** chained PREPAREs (0.60x to 0.84x), `upsert_rollups` (0.70x), `exchanged_values` (0.77x), `tables_2500` (0.81x), and nine others by 11% to 16%.
  No suite's geometric mean has fallen, but those of `services` and `indexes` rose only through three workloads.
- The lag at light load is 0.6 ms above that of built-in replication, against a target of 0.3 ms.
- The relay reads `COPY` at 1.7 times the publisher's rate, against a target of 2. That is two thirds of its [CPU roofline](decisions/parallel-conversion.md#runs-of-rows-and-a-faster-codec).
- Small commits wait 7.5 s behind an `UPDATE` of 2 GB, against a target of 2 s. Of [the statements that were tried](decisions/large-transactions.md#an-update), only one for a constant value comes near, and it is not built.
  A large transaction with DDL, a trigger or many small subtransactions has no preview, and a publisher's `COPY` has not been measured as the large transaction.
- These are below built-in replication: an undeclared [trigger](decisions/batched-triggers.md) that reads `now()` (0.12x to 0.29x), `audit_with_xid` (0.22x), `replicated_lookup` (0.59x), five two-phase workloads (0.33x to 0.55x),
  `tables_2500` (0.50x), `exchanged_values` (0.64x), and freight with 30% two-phase transactions (0.98x). [The remaining gaps](decisions/row-path-gaps.md) has the profiles, also of exclusion constraints, the start of a session and cold data.
- A first copy of 2,500 small tables takes about 90 s on a busy machine. The figures for fan-out, slow flushes and the publisher's CPU time are still those of 0.3.0.
- The figures of large transactions, bulk loads and the row path come from runs in which four scenarios shared the machine, on separate cores.
- The relay still polls the standbys every 2 ms. Bursts showed no gain on a busy machine, and were reverted.

## Unfinished capabilities

| Subject | Done | Open |
|---|---|---|
| Copies | [Pending keys](decisions/pending-keys.md) for added tables, widened filters and `resync --table`, also with keys that are inserted again; [narrower filters and rows that move](decisions/changed-filters.md); `repair --key` and `--conflict` | **The pause at 20 million rows narrowly misses 2 s:** 2.05 s for an added table and 2.12 s for `resync --table`, but 1.32 s for a widened filter, in single runs. A narrower filter pauses for its `DELETE`, about 20 s at that size. A unique index without the filter's columns can still roll back the early insertion. Behind 10 million pending rows, `repair --key` takes about 7 s instead of 2 s. |
| First copy | [Swaps](decisions/first-copy-in-production.md) beside a standby, and with foreign keys, triggers, policies, views and partitions; [`copy_dsn`](decisions/copies-from-a-standby.md) | **One table with a sequential key reaches 3.9 times built-in instead of 5, and a copy below about 600,000 rows is slower than built-in.** A table that is published through its root, a materialized view, an owner's function or more than 200 tables still send all tables through one backend. So do [common definitions](../docs/configuration.md#swapped-tables), such as `IN` on a `varchar` column in a view. The cost of a snapshot for each connection to a standby is unmeasured. A copy that has lost its standby does not return to it. |
| Rewind and changed publications | [`resync --rewind`](decisions/rewind.md), [a change of `publications`](decisions/publication-switch.md) | A rewind refuses after an erased schema change in the slice, and if every relay with the subscriber's last transaction was killed before it synced. Neither feature has a benchmark, or has run beside `upgrade-publisher`. Each file lists its limits. |
| Failures | Standby appliers, asynchronous standbys, `restore_command`, `wait_for_lsn`, rolling upgrades, [`upgrade-publisher`](decisions/publisher-upgrade.md#what-remains), the topology with Patroni | `upgrade-publisher` has not run under Patroni. No test reaches its limit of 256 MiB of withheld WAL. The Patroni tests are not part of CI. The alerts for standby appliers, standbys and unfinished upgrades have not been seen to fire. |
| Many subscriptions | 1,000 appliers at 40,000 txn/s on 32 cores, 200 appliers in one process, idle appliers, a parallel scan of backlogs, routing by constants, a queue of first copies, `[subscription_defaults]`, `resync --lost`, the summary of `status`, a dashboard | An idle subscription last measured 0.12% of a core and 2.9 txn/s, against targets of 0.1% and 1; [a loop that caused part of it](decisions/fleet-start-and-idle-cost.md#results) has ended since, but each isolated WAL record of the publisher still costs about 40 transactions. An applier is not idle while the publisher writes outside its slice, or with a standby. A small slice passes a backlog 8.7 times as fast as in 0.4.0, against a target of 10. The figures of the fleet are from single runs. The Dockerfile has not been built. |
| pgoutput | The server, with real clients; [messages, origins, row LSNs and slots in SQL](decisions/pgoutput-annotations.md) | No change-data-capture tool has been run. A logical message has at most 1 MiB. Replica identity `n` is sent as `d`. `pg_logical_slot_get_binary_changes` is absent. The cost of sending empty PREPAREs is not measured. |
| Structure | [The applier's packages](decisions/apply-packages.md), `relay/copysource`, the renames | Type compatibility and the readers of the subscriber's catalog [still exist several times](decisions/apply-packages.md#what-remains). |

## Costs of the new mechanisms

[The cost of proofs](decisions/cost-of-proofs.md) has the benchmark. The other figures are single runs on a busy machine.

- Every statement of an ordinary owner's table runs in an executor. Writing them directly is unsafe, because
  `CREATE STATISTICS` and `CREATE INDEX CONCURRENTLY` race with any guard.
- Every rewrite is staged, so that it can save local rows: `ALTER id TYPE bigint` of 500,000 rows took 6.4 s instead of 1.9 s. Two kinds of rewrite save **all** previous rows:
  an owner's table with an array of a domain, and a prepared rewrite without `CREATE` on the schema. A cheaper design is sketched in the decision's file.
- A narrowed row filter saves every removed row. A key conversion moves retired values to the saved rows, unless other columns identify the row.
- The relay's snapshots for TOAST values halve the maximum update rate of one hot row on the publisher, if any filtered table has such values.
- A value that is moved and overwritten while all relays are down, or lost by `VACUUM FULL`, causes a copy of its table. Relays do not exchange values.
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
- Any role can create a view or column that depends on a function or row type of the schema `pgfanout`. `uninstall` then fails and names the object, and a later migration can fail too.
- A publisher's failover erases the slot of a full `resync` that was issued while a relay waited for a standby. The subscription is `lost` until the command is repeated.
- The warning about a suspended wait for standbys ends when the wait resumes, although the standby may still lack 4 s of released WAL.
- An unused slot in `synchronized_standby_slots` stalls the relay, as it stalls built-in replication, also after a promotion.
- With `track_commit_timestamp = off`, a restore from the archive across a switched segment needs `trusted_archive_lsn`.
- A role that is no superuser and lacks `pgfanout_confined` cannot copy or verify a table in a less privileged role's schema. `check` prints the SQL.
- Oversized `jsonb` exponents in a table that is published during their transaction stop the subscription. They caused a copy before.
- PostgreSQL's deadlock detector can crash behind thousands of prepared transactions. pgfanout limits its own lock waits, but a reader that is queued behind an entry's granted lock can still run its check while that entry
  waits briefly for a second table. Fixed timeouts of 100 and 250 ms assume a larger `deadlock_timeout`. While the limit applies, the fence and prepared DDL cancel no autovacuum.
  Other applications' prepared transactions also activate the limit (by reading). The limit has no test in migrations, `uninstall`, `--create-tables` or the restoration of dropped objects.
- In the in-doubt benchmark, the relay's peak RSS is 205 MiB, against 126 MiB at 10f5c061. [The buffers of parallel conversion and more zstd encoders](decisions/critical-path.md) cause that; both are bounded.
- With `two_phase`, a built-in subscriber can deadlock on duplicate rows under `REPLICA IDENTITY FULL`, and `CREATE SUBSCRIPTION` ignores `origin = none` for a publisher of PostgreSQL 15. A real slot has both defects.
- Changing a filter again during a paused copy can stop a table with subscriber-only columns (2 of 20 series), as in 0.4.0.
- `repair` refuses while a change of `publications` has paused the stream for a copy, even if a missing row stops that copy.
- A copy of 60,000 columns takes 292 to 301 MiB, against 260 to 264 MiB in 0.4.0.
- `status` once showed an outdated `applied_lsn` for 13 s after both relays had restarted. After 10 of 198 faults of an applier, the flow took 9 to 27 s to resume, on overloaded cores.
- For about a second after the relays first get a `pgoutput_address`, one relay can create a slot that the other refuses, with the cause, until the client has advanced that slot.
- A swap's constraint errors name the staging table or its index.

## Tests

- `.ci/run` took 815 and 851 s with a warm Go cache, and earlier code took 964 s on another machine, so the 15 minutes leave no reserve. The Go tests are limited by CPU time, and the scripts' cores idle for the last two to four minutes.
  No run has had an empty Go cache and no installed packages.
  It has not had five consecutive passes: after three, `TestSecondBootstrapSkipsNoWrite` met [a race of its own](decisions/ci-duration.md#a-slot-of-the-other-relay). Further rare races are likely.
- Three scenarios of prepared DDL write the catalogs directly, because current minor releases block that DDL.
- Not tested: a false `repeated_error` at slow entries; the `xmin` in `columnDefaultSQL` on 18.7; a rewrite that is prepared before the upgrade; the remedy of the stop at an earlier release's rewrite.
- No mutation of the applier's time offsets made the case `check` of `TestTimeDefaultEqualsNowInTriggersAndChecks` fail.
- Of the fixes that the independent tests produced, only the limit of lock waits and the snapshots on a standby have been tested independently in turn.
- [The final check](decisions/final-check.md) ran at 150 to 2,500 txn/s. Its histories have no consumers, `upgrade-publisher`, write fence or `up`.
- `truncate_breaks_snapshot` is listed as fixed, but only its expectation changed: it compares with the publisher's behavior.
- No independent test has covered the name guards, the reuse of TOAST OIDs, a panic of one applier in `up`, the router's eviction of chunks, or the pgoutput server across an asynchronous failover.
  Most independent tests ran for 20 to 25 minutes instead of 30.
- One campaign ended early at the stop for kept rows after a rewind, and reported 40 violations. They appear to follow from the early end, which left the checker without the record of the rewinds. Its final tables were not compared.
  Four later campaigns on the idle machine (seeds 11 to 14, 168 faults, 18 rewinds, 32 refused rewinds) ran to their end without a violation.
- In five campaigns, `resync --rewind` succeeded 71 times and refused 45 times; each refusal needs a full copy. The campaign changes schemas constantly, and an erased schema change is refused.
- A round of `testbed compat` (seed 903) and `FuzzReader` each failed once and then passed. The output was lost.
- `testbed compat --seed 14`, which CI does not run, ended in case 75 at the stop for a table that leaves the publication while it awaits a copy. Nobody has determined whether that stop is needless.
- Two tests have limits of real time, and exceeded them with deliberately delayed daemons: `TestDDLPassesQueriesWithAnotherLockOrder` (1 s), and the scenario of a schema comparison beside pending renames (5 s).
- Two statements of `docs/guarantees.md` read weaker than in 0.4.0. I2 permits a deletion after the row is saved; 0.4.0 deleted those rows without saving them.
  P3 lists a narrower row filter among the causes of a repeated PREPARE; in 0.4.0 that filter caused a copy, which is such a cause too.
- The fault campaign has no fault for the write fence, the publisher's epoch, changed files or column identities. Its `outlast-retained-wal` fault has not run since the last change of the archive's checks.
- The setup of `relay/wide_unpublished_tables_exceed_relay_memory` exceeds its 80 s on a machine with a load above 70.
- A copy that `resync --table` has requested pairs the rows by the keys of its own snapshot, even if the publisher replaces the table once more after the request. `TestRandomCopies` met that once,
  because it took a report of `status` from before the request for the end of that copy. It now uses `wait`; an independent run with that timing forced failed without `wait`, and passed with it.
- Of the 426 independent scripts for the bugs of 0.2.0 and 0.3.0, 418 pass. Six expect behavior that was changed on purpose, and two show known issues. They ran before the last fixes.
