# Open work

`testbed/bugs/list.tsv` has every open script. This file has the rest. "By reading" means that nobody has reproduced the case.

## An unexplained failure of CI

`.ci/run` passed at 211a4d31, and failed at be7acc26, which differs only in documents. In `TestHistoryThroughKillsAndFailover` of `testbed/consumertest`, one built-in subscriber stopped
applying after the last step: a synchronous failover of the publisher, and then the kill of the first relay. Both streams restarted on the second relay. About 3 s later, one client sent its last
standby status update; the relay ended that stream after a minute, and the client did not connect again. No subscriber logged an error of its apply worker at that time.

That fits an apply worker that waits for the lock of a prepared transaction, **so the relay may have omitted a verdict or sent a PREPARE twice**. This is a guess: the test's dump showed no session on that subscriber,
and its data is gone. The failure did not recur in 240 runs of the test, 20 at a time with the race detector. First make the test print `pg_prepared_xacts` and the apply worker's locks at a timeout.

## Remaining wrong answers and privileges

| Case | State |
|---|---|
| Before PostgreSQL 15.20, 16.16, 17.12 and 18.7, the owner of a schema renames it just as a `TRUNCATE`, DDL, a copy or `repair` starts, and the applier's role is no superuser | A known issue without a script. PostgreSQL offers that role no lock; see [name guards](decisions/name-guards.md#what-remains), which also lists three narrower races, by reading. |
| A first or added-table copy is visible for 0.1 to 0.7 s without the GID of a transaction in doubt that updates copied rows or fires triggers | A documented limit, with [a proof](bugs/gid-absent-after-copy.md) that the copy must precede that PREPARE. |
| With `track_commit_timestamp = off`, an archive mixes in a clone's segments, and both changes of server fall on the end of a full segment at equal LSNs | Undetectable; `check` warns of the setting. See [the WAL archive](decisions/wal-archive.md). |
| While an unlogged or foreign partition has rows of the slice, the state and its metric stay `streaming`, and `wait --lsn` succeeds | `wait`, `status` and `verify` exit with 7. |
| A pgoutput client that starts at `0/0` gets no warning if its relay dies during an asynchronous failover | See [the pgoutput server](decisions/pgoutput-server.md). |

## Speed: unmet targets

All figures are medians of three alternating runs on 8 cores, in the production setup, unless noted.

- **With 5,000 transactions in doubt, 16 cores reach 81,000 txn/s** (one run), against a target of 120,000. In one of three runs on 8 cores, the slowest 4 s had 44% of the mean, against a target of 75%.
  [Transactions in doubt](decisions/transactions-in-doubt.md) has the serial chain that limits the rate, and three unbuilt ideas.
  No paced run with overlapping generations has used the new hints. While only prepared transactions have written an empty table, each still spends 1 to 2 ms in `record_written_leaves`.
- The suite `sample` reaches 2.7x of built-in replication on tmpfs, against a target of 4x. `chat` is 17% slower than at 10f5c061; the other suites have not been compared since the [executor's parameters](decisions/executor-calls.md#parameters) changed.
- The lag at light load is 0.7 ms above that of built-in replication, against a target of 0.3 ms.
- The relay reads `COPY` at 1.7 times the publisher's rate, against a target of 2. That is two thirds of its [CPU roofline](decisions/parallel-conversion.md#runs-of-rows-and-a-faster-codec).
- Small commits wait 7.5 s behind an `UPDATE` of 2 GB, against a target of 2 s. Of [the statements that were tried](decisions/large-transactions.md#an-update), only one for a constant value comes near, and it is not built.
  A large transaction with DDL, a trigger or many small subtransactions has no preview, and a publisher's `COPY` has not been measured as the large transaction.
- In single runs on a busy machine, these are below 1x: a [trigger](decisions/batched-triggers.md) without a proof (0.15x), one that needs a statement for each change (0.6x), `summary_table` (0.85x), `tables_2500` (0.6x),
  exchanged unique values, and chained PREPAREs on hot rows. [The remaining gaps](decisions/row-path-gaps.md) has the profiles, also of exclusion constraints, the start of a session and cold data. No independent test has covered the proofs of triggers.
- The figures of large transactions, bulk loads and the row path come from runs in which four scenarios shared the machine, on separate cores.
- The relay still polls the standbys every 2 ms. Bursts showed no gain on a busy machine, and were reverted.
- `default.pgo` predates parallel conversion and executor calls.

## Unfinished capabilities

| Subject | Done | Open |
|---|---|---|
| Copies | [Pending keys](decisions/pending-keys.md) for added tables, widened filters and `resync --table`, also with keys that are inserted again; [narrower filters and rows that move](decisions/changed-filters.md); `repair --key` and `--conflict` | **The pause of 2 s at 20 million rows is not shown:** the last run had 3.1 to 4.3 s, and the two changes that followed [its profile](decisions/pending-keys.md#the-profile-of-that-pause) are not measured at that size. A narrower filter pauses for its `DELETE`, about 20 s at that size. A unique index without the filter's columns can still roll back the early insertion. Behind 10 million pending rows, `repair --key` takes about 7 s instead of 2 s. |
| First copy | [Swaps](decisions/first-copy-in-production.md) beside a standby, and with foreign keys, triggers, policies, views and partitions; [`copy_dsn`](decisions/copies-from-a-standby.md) | **One table with a sequential key reaches 3.9 times built-in instead of 5, and a copy below about 600,000 rows is slower than built-in.** A table that is published through its root, a materialized view, an owner's function or more than 200 tables still send all tables through one backend. A copy that has lost its standby does not return to it. |
| Rewind and changed publications | [`resync --rewind`](decisions/rewind.md), [a change of `publications`](decisions/publication-switch.md) | A rewind refuses after an erased schema change in the slice, and if every relay with the subscriber's last transaction was killed before it synced. Neither feature has a benchmark, or has run beside `upgrade-publisher`. Each file lists its limits. |
| Failures | Standby appliers, asynchronous standbys, `restore_command`, `wait_for_lsn`, rolling upgrades, [`upgrade-publisher`](decisions/publisher-upgrade.md#what-remains), the topology with Patroni | `upgrade-publisher` has not run under Patroni. No test reaches its limit of 256 MiB of withheld WAL. The Patroni tests are not part of CI. The alerts for standby appliers, standbys and unfinished upgrades have not been seen to fire. |
| Many subscriptions | 1,000 appliers at 40,000 txn/s on 32 cores, 200 appliers in one process, idle appliers, a parallel scan of backlogs, routing by constants, a queue of first copies, `[subscription_defaults]`, `resync --lost`, the summary of `status`, a dashboard | An idle subscription last measured 0.12% of a core and 2.9 txn/s, against targets of 0.1% and 1; [a loop that caused part of it](decisions/fleet-start-and-idle-cost.md#results) has ended since, but each isolated WAL record of the publisher still costs about 40 transactions. An applier is not idle while the publisher writes outside its slice, or with a standby. A small slice passes a backlog 8.7 times as fast as in 0.4.0, against a target of 10. The figures of the fleet are from single runs. The Dockerfile has not been built. |
| pgoutput | The server, with real clients; [messages, origins, row LSNs and slots in SQL](decisions/pgoutput-annotations.md) | No change-data-capture tool has been run. A logical message has at most 1 MiB. Replica identity `n` is sent as `d`. `pg_logical_slot_get_binary_changes` is absent. The cost of sending empty PREPAREs is not measured. |
| Structure | [The applier's packages](decisions/apply-packages.md), `relay/copysource`, the renames | Type compatibility and the readers of the subscriber's catalog [still exist several times](decisions/apply-packages.md#what-remains). |
| Manual | README, known issues, P3, `scale.md`, `schema-changes.md`, the changelog of 0.2.0 to 0.4.0 | The entries of 0.5.0, and the final check of the whole system. |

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
- PostgreSQL 18.6 crashed when a `LOCK TABLE` waited behind 5,000 prepared transactions; `docs/scale.md` has the precaution. Nobody has tested whether the applier's own DDL or copies can cause that crash.
- In the in-doubt benchmark, the relay's peak RSS is 205 MiB, against 126 MiB at 10f5c061. The cause is not examined.
- Between a full `resync` and the end of its copy, `check` reports that the tables must be empty.
- The applier's background poll can log `could not open relation with OID` beside a drop. It repeats the poll, but `testbed compat` counts that line as a defect (seeds 14 and 901).

## Tests

- `.ci/run` takes 13.7 of its 15 minutes with a warm Go cache; `testbed/compat` is the longest package. It has not yet had five consecutive passes, nor a run with an empty Go cache and no installed packages.
- Three scenarios of prepared DDL write the catalogs directly, because current minor releases block that DDL.
- Not tested: a false `repeated_error` at slow entries; the `xmin` in `columnDefaultSQL` on 18.7; a rewrite that is prepared before the upgrade; the remedy of the stop at an earlier release's rewrite.
- No mutation of the applier's time offsets made the case `check` of `TestTimeDefaultEqualsNowInTriggersAndChecks` fail.
- The fixes that the independent tests produced have not been tested independently in turn.
- The history checker has not been run independently against the promises since these changes.
- No independent test has covered the name guards, the reuse of TOAST OIDs, `repair --key`, the omitted blocks and columns of previews, the relay's runs of rows, executor calls of several statements, idle appliers, the shared process of `up`, or the scan of backlogs.
  The pgoutput server had 9 minutes, all before its messages, origins and SQL functions; pending keys and the wait for standbys about 20 each.
- These also lack an independent test: the hint bits and reported TIDs, swaps of a first copy, `copy_dsn`, narrower filters, and rows that move during a widening.
  `upgrade-publisher`, `resync --rewind` and changed `publications` have had one, which found four defects in the first.
- Changed expectations that nobody has checked:
  - In the archive tests, segments that are filled instead of switched, and `trusted_archive_lsn`.
  - In the fault campaign, the check of triggers no longer counts copies, and two more stops are accepted after a rewind with `removed_partitions = "keep"`.
  - `TestCopyRebuildsOnlyReproducibleIndexes` expects four more rebuilt indexes, and `TestComparisonIsRepeated` locks another table.
  - The comparison with real slots accepts three more documented differences, and two scripts for the lag alert use another filter.
- One campaign ended early at the stop for kept rows after a rewind, and reported 40 violations. They appear to follow from the early end, which left the checker without the record of the rewinds. Its final tables were not compared.
  Four later campaigns on the idle machine (seeds 11 to 14, 168 faults, 18 rewinds, 32 refused rewinds) ran to their end without a violation.
- In five campaigns, `resync --rewind` succeeded 71 times and refused 45 times; each refusal needs a full copy. The campaign changes schemas constantly, and an erased schema change is refused.
- Two rounds of `testbed compat` (seeds 901 and 903) and `FuzzReader` each failed once and then passed. The output was lost.
- Nobody has independently checked the rewritten `testbed/scale/subscriptions.go` and `testbed/bench/catchup.go`, or the move of the Patroni fixture to `testbed/patroni`.
- Two statements of `docs/guarantees.md` allow more than in 0.4.0, and need a review. I2 permits a deletion after the row is saved. P3 also lists a narrower row filter among the causes of a repeated PREPARE.
- Two decisions need a review: a superuser's swap sets `pg_constraint.convalidated` directly, and triggers that share a batch share their `now()`.
- The fault campaign has no fault for the write fence, the publisher's epoch, changed files or column identities. Its `outlast-retained-wal` fault has not run since the last change of the archive's checks.
- `make demo`, `make test` and `scripts/install-clients` have not been run without root since the clients were added.
- The setup of `relay/wide_unpublished_tables_exceed_relay_memory` exceeds its 80 s on a machine with a load above 70.
- A copy that `resync --table` has requested pairs the rows by the keys of its own snapshot, even if the publisher replaces the table once more after the request. `TestRandomCopies` met that once,
  because it took a report of `status` from before the request for the end of that copy. It now uses `wait`; an independent run with that timing forced failed without `wait`, and passed with it.
- The independent scripts that drop the schema `pgfanout` by hand must now drop `pgfanout_executors` too. They have not been run since.
