# The history checker and the fault campaign

## Problem

Comparing tables after a run misses most violations of P1 to P4: a reordering, a partial transaction or a
late PREPARE is gone by then. The pipelined applier commits on several connections, so a wrong order may
last only microseconds.

## Design of the checker

| Option | Outcome |
|---|---|
| Commit order from a `test_decoding` slot | Not built. Before PostgreSQL 17 the slot does not survive a failover. |
| Commit order from `pg_walinspect`, polled each second | Chosen. It needs only SQL and works on subscribers too. Each poll rereads the last record, and so detects a failover or a restore. |
| A row for each client, updated by every transaction | Not built. Every batch would depend on the previous one, and the applier's dependency tracking would hide a wrong commit order. |
| Checksums alone, matched against all prefixes | Not built. A mismatch names no transaction, and each sample scans every table. |
| Insert-only receipts with the local xid, read as a difference of snapshots | Chosen. A sample is one index probe, the record grows with the transactions and not with the samples, and the xid links each transaction to the subscriber's WAL. |

The last point matters most. Readers only sample, but the subscriber's WAL gives the order of every commit
and every verdict, including rollbacks, which leave no row.

## Can it fail?

Besides the violations that the tests plant, four defects were put into the product.

| Mutation | Result |
|---|---|
| A job does not wait for its predecessor before COMMIT | `P2 reordered`, in a snapshot 17.5 s after the start |
| A copy omits the commits that its snapshot lacks | `P2 the rows differ from the prefix`, at the initial copy |
| A conflict stop keeps the PREPAREs that ran ahead | `P4 inexact stop` at 2 of 6 stops |
| Recovery commits an announced verdict even if it is a rollback | **Not detected** in two short runs that were stopped early. The state lasts from one statement of a pipeline to the next. A test of `store.Recover` that constructs it detects the mutation, and `terminate-applier-backend` now selects backends that are in COMMIT. |

## Runs

The machine's load average was 150 to 350 on 32 cores, so no duration here is a measure of the product.

| Seeds | Product | Faults | Violations |
|---|---|---|---|
| 11 to 14, 22 | one connection for each job, `max_connections = 20`; publishers 15 and 18 | 657 | 0 |
| 41 to 44, 51, 52 | pipelined applier (`416cd11`, `1da4371`) | 606 | 0 |
| 71, 72 | `7bd962d` with the fix below | 119 | 0 |

Seeds 11, 13 and 14 had a clean history but failed the final table comparison, by the third mistake below.
Seed 3 timed out and seed 45 hung, by the first and the fourth. Other runs were stopped early to free the
machine or to change the binary; they are not counted.

### The repeat at higher rates

After chained PREPAREs and index rebuilding were added, on an otherwise quiet machine (30 cores, one disk):

| Seed | Product | Publisher, subscribers | Relays | Standby | Clients | Offered, committed a second | Faults | Longest recovery | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 901 | `875f99d` | 18, 18 | 2 | yes | 8 | 5,000, 601 | 90 | 7.0 s | 0 |
| 902 | `875f99d` | 17, 15 | 1 | no | 8 | 3,000, 1,090 | 90 | 8.3 s | 0 |
| 903 | `875f99d` | 15, 16 | 2 | yes | 8 | 2,000, 609 | 90 | 7.7 s | 0 |
| 904 | `875f99d` | 16, 17 | 1 | yes | 8 | 2,000, 733 | 91 | 9.4 s | 0 |
| 905 | `875f99d` | 15, 18 | 2 | no | 8 | 3,000, 718 | 94 | 5.3 s | 0 |
| 906 | `875f99d` | 17, 17 | 2 | yes | 8 | 2,000, 621 | 91 | 2.8 s | 0 |
| 911 | `eea5815` | 18, 15 | 2 | yes | 32 | 5,000, 2,090 | 92 | 5.0 s | 0 |
| 913 | `eea5815` | 17, 16 | 2 | no | 32 | 3,000, 2,009 | 92 | 28.6 s | 0 |
| 912 | `eea5815` | 16, 18 | 1 | no | 32 | 5,000, not recorded | 91 | 12.8 s | not checked |
| 912, alone | `eea5815` | 16, 18 | 1 | no | 32 | 5,000, 3,744 | 91 | 11.7 s | 0 |

The first six ran side by side, and so did the next three. Raising `--rate` changed little, because the eight
clients each wait for their commit; `--clients` was added for that. The first run of seed 912 ended by the
sixth mistake below, and is not counted.

- **Timeouts.** No applier logged a silent connection or an exhausted wait for a job or a PREPARE. 16 batches
  failed by a lock timeout or a deadlock, after a second. Every lock timeout in the servers' logs was on
  `account_code_key`, the index whose values move between rows. In two that were examined, the replay timed
  out too and the applier continued without a stop. That is the path that rolls back the PREPAREs that ran
  ahead, which the documents had omitted.
- **Lag.** In seed 913, with 29% prepared transactions, the subscriber of all rows fell up to 36 s behind at
  about 2,400 commits a second, and gained only when the load dropped. Three campaigns shared the disk, and
  each verdict needs its own flush; [moving-unique-values.md](moving-unique-values.md) has the causes.
- **Coverage.** The subscribers' logs show backends that were ended inside `await_prepare`, so faults reach
  chained PREPAREs. The campaign copies no large table into an empty one. `TestKillsDuringIndexBuild` holds a
  build inside a comparison function, and kills the applier and then the subscriber; it passed unchanged.

The nine counted runs had 821 faults, 3,369,453 committed and 714,890 prepared transactions, 8,982,829 snapshots,
38 conflict stops, 10 failovers and 45 lost slots.

### The repeat after polling waits, prefetching and ordering by value

| Seed | Product | Publisher, subscribers | Relays | Standby | Prepared | Clients | Offered, committed a second | Faults | Longest recovery | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 1001 | `621217e` | 18, 18 | 2 | yes | 6% | 32 | 5,000, 1,390 | 90 | 4.2 s | 0 |
| 1002 | `621217e` | 15, 17 | 1 | no | 7% | 16 | 3,000, 1,390 | 91 | 14.1 s | 0 |
| 1003, 6 cores | `621217e` | 16, 15 | 2 | yes | 22% | 8 | 2,000, 470 | 93 | 10.4 s | 0 |
| 1004 | `621217e` | 17, 16 | 2 | yes | 23% | 16 | 3,000, 910 | 92 | 7.7 s | 0 |
| 1101, 6 cores | `00dc085` | 17, 15 | 2 | yes | 25% | 8 | 2,000, 600 | 91 | 7.3 s | 0 |
| 1102 | `00dc085` | 15, 17 | 1 | no | 27% | 32 | 3,000, 2,130 | 90 | 20.2 s | 0 |
| 1103 | `00dc085` | 16, 18 | 1 | no | 9% | 32 | 8,000, 2,940 | 92 | 5.9 s | 0 |
| 1104 | `00dc085` | 18, 16 | 2 | yes | 18% | 16 | 3,000, 1,770 | 90 | 4.1 s | 0 |
| 1108 | `00dc085` | 15, 15 | 2 | yes | 14% | 16 | 3,000, 1,540 | 90 | 5.1 s | 0 |
| 1111 | `00dc085` | 18, 18 | 2 | yes | 29% | 32 | 5,000, 1,850 | 91 | 10.3 s | 0 |

The first four ran side by side with the random compatibility test, at a load average of up to 170. The others ran
at most two at a time. Their seeds were chosen beforehand for their shares of prepared transactions. No run failed
or was stopped. 7 batches failed by a lock timeout or a deadlock, and no applier logged a silent connection or an
exhausted wait.

The campaigns missed the two defects that a review of the changes found; they are the first two below. Other
suspicions were wrong:

- **A recorded table joins the open batch unchecked.** With a row, a unique index, a deferrable key, a CHECK, a
  replaced column or a replaced table added while the applier was down, it stops exactly
  (`TestRestartStopsExactlyAtATableThatTheSubscriberChanged`). A new trigger fired in stream order.
- **The backward scan finds another partition's row.** On each of PostgreSQL 15 to 18, 2,400 random transactions
  on two levels of partitions, with rows that change partitions, converged without a replay.
- **Ordering by value hides a conflict.** By reading, it only adds dependencies, and never one after the head.

## Defects in the product

**A prefetch error stopped an earlier transaction (P4).** The prefetch reads the definitions of all tables in
the buffer. If the subscriber rejected that, as for a name that has no equivalent in the other encoding, the
session ended at the first change of any table. The status was a conflict without an LSN, so earlier
transactions never arrived and `skip` had nothing to skip. A rejected prefetch now leaves each table to its
first use. Two scenarios in `compat/testdata/encodings.txt` reproduce it.

**An outdated copy of the slots reported an intact slot as lost (P5).** The rule for an old disk trusts the local
copy if the relay's log has reached the subscriber. But slots and WAL arrive on separate connections, so the log
can be the newer one. With the publisher down, a copy from just after `resync` refused the resynced subscriber.
A slot that awaits its copy now proves no loss. `TestOutdatedSlotCopyDoesNotReportResyncedSlotAsLost` plants such
a copy. A narrower case remains, found by reading: a relay that receives WAL but misses both a `drop` and the
creation of the next slot can report that slot as lost while the publisher is down. The applier exits, and
nothing is stored, so it continues when it is started after the publisher's return.

**A new writer connection lost its first response.** Four runs logged `a connection to the subscriber has
been silent for 10s` although that link had no fault. The applier recovered each time, so no run failed. The
first guess, a slow connect on the overloaded machine, was wrong. A build that dumped its goroutines during
a stall showed every backend idle and one connection still waiting for a result. `pipeline.New` called
pgconn's `Hijack` without `SyncConn`. After a slow write, pgconn starts a background reader, which stays
blocked in `Read` and consumes the next response. With several requests in flight, later results would be
attributed to earlier requests. `TestFirstResultArrivesAfterSlowWrite` reproduces it.

**A PREPARE that ran ahead is adopted by its LSN alone** (found by reading, not reproduced). After a
failover to an asynchronous standby, the new timeline could have another PREPARE at the same LSN. The applier
now rolls back such transactions when the timeline changes; `TestAsynchronousFailoverLosesOnlySubscribersAhead`
plants one.

Two properties cost only time. A PREPARE that reuses the GID of the previous verdict cannot run ahead. And
the first swap of two unique values after an applier's start causes a false conflict and a new session.

## Mistakes in the campaign

1. A constant rate made an overloaded machine look like a hang: the subscribers advanced, but slower than
   the load. A round now drops to a tenth of the rate after 20 s. The timeout is unchanged.
2. Clients reused their last GID every time, which serialized all PREPAREs and left the run-ahead path
   almost untested. Now 10% do, and the others reuse a GID after 20 verdicts.
3. The final comparison included the receipts, which a skipped transaction rightly lacks. It now omits that
   table, which the checker compares row by row.
4. The WAL of a backup of an idle subscriber started after the last known record, and the recorder asked for
   a removed segment forever. It now continues at the oldest segment, and has a regression test.
5. The relay's log had unsynced bytes in only 1 of the first 7 torn tails, because it writes at each sync.
   The fault now also appends garbage to the last segment and the spill files.
6. After 3 minutes at a high rate, a `resync` wrote more WAL on a subscriber than its `wal_keep_size` of 512 MB
   before the recorder had read it, so the history could not be checked. Subscribers now keep 8 GB.
   An independent review of that change (`9b26559`) found the test as strict as before. It changes no check, timeout,
   workload or seed, and not the publisher's settings; the product reads no subscriber's WAL; and WAL that the recorder
   misses still fails the run. The repeat of seed 912 ran alone, so it does not show that 8 GB suffice beside other campaigns.

The publisher overwrote an incomplete record in 11 of 11 attempts on a disk, but in only 1 of 7 in the later
runs, most of them on a tmpfs, where the record is probably flushed before the kill. The report counts that
effect separately.

## Release 0.2.0

The campaigns above passed, although ordinary SQL and repeated failovers made subscribers of 0.1.0 (`199f98b`) differ.
They lacked those dimensions, and they exempted a table that awaited its copy.

### Design

| Dimension | Options |
|---|---|
| Erased commits | One recording for each history was not built: it needs an idle publisher before the failover. Instead the scenario records a period. A commit of that period may be missing on the publisher; a snapshot that has it must still match the checksums, and may gain no later transaction without a copy. The order within the erased part is not checked, because its WAL is gone. |
| `wait` and `streaming` | One query after each command was not built: it misses a crash that undoes the commit later. Each success is a claim that binds all later snapshots, until a restore or an asynchronous failover of that subscriber. |
| Schema changes | The checksum covers the columns that a replicated table lists, and each migration updates that list in its own transaction. A column that arrives early, late or with other values therefore breaks the prefix. |
| Faults inside copies | A small copy ends before most faults start. The scenario adds 8 ms to the subscriber's link, waits for `copying`, and then kills a process or cuts that link. |
| `coalesce_resolved_prepares` | A check that a transaction in doubt is prepared before any later commit was built (`ddb0458`) and removed before it ran against the option (`59f57ef`), which promises less. `delay-verdict` requires that it is prepared at all. |

### The new dimensions against 199f98b

Each row is a campaign with one relay, `--rate` 100 or 200, and only the named part.

| `--features`, `--only` | Result |
|---|---|
| `parallel-workers` | `P2 the rows differ from the prefix` after 34 s |
| `partition-keys` | A false conflict in the second round |
| `unsupported-types` | The relay panics in the first round |
| `schema-changes` | `blocked` in the first round |
| `settings`, publisher 17 | The copy omits rows, and a conflict follows. On 18, which reads a time zone abbreviation by the session's zone, it passes, and so did 48 subscriber crashes with `synchronous_commit = off` |
| `waits`; `widen-slice`, `copy-table` | `P2 the rows differ from the prefix` |
| `waits`; `restore-publisher` | `I1 false success` |
| `waits`; `fail-over-subscriber` | `I1 false success`, and `blocked` |
| `promote-two-standbys` | `streaming` without progress for two minutes |
| `waits`; 8 asynchronous failovers, and 4 pairs of synchronous ones | **No violation.** The campaign permits the loss of every slot in the former, so it does not detect a needless loss |

### Defects in the product

| Found by | Defect | Fix |
|---|---|---|
| `resync` | A known verdict was committed ahead of the commits that the subscriber lacked (P2). `drop` still does that, and the manual says so. | `c85b324` |
| `--upgrade-from` | A transaction that 0.1.0 had prepared after awaiting a verdict holds a shared lock on that transaction's key. It was taken for that one and rolled back, and its own verdict was a conflict (P3). | `104adb3` |
| `settings` | With `default_transaction_isolation = serializable`, a standby refused the query that replaces the defaults. The applier was `blocked` during a failover, and relays could not poll the publisher's standby. | `9f856ba` |
| Migrations | A column or partition that was created before the end of a first copy or `resync` stopped it until an operator added it. | `05e1bce`, `96647f0` |
| Migrations | A range that was read after `DROP COLUMN` and `ADD COLUMN` of one name had the new column's values, and the subscription was `blocked` until the next attempt. | `1f48e79` |
| `removed_partitions = "keep"`, seed 528 | A held stream skipped a verdict whose Prepare entry was deleted. The resulting copy of every table stopped at the kept rows. Such a slot now retains the entry. Doing so for every slot was rejected, because an old PREPARE would then count toward its limits, so a publication without `delete` can still meet that stop. | `8c5c8f2` |

### Changes to what the campaign accepts

- `blocked` with the code `copy_waiting` is not a stop, but must end within the recovery timeout. DDL on a table restarts
  its copy, so with two migrations a second a copy often ends only after the round's load has dropped to a tenth.
- `drop` runs only on the subscriber with `two_phase = false`, because it now refuses while a transaction is in doubt.
- No migration runs between the start of a conflict scenario and its transaction, and a coalescing subscriber gets no
  conflict in a prepared transaction.

## A snapshot without a new partition

Seed 620 reported one snapshot, of 320,646, whose rows were not a prefix. It ended with a transaction that created a
partition and inserted into it. The applier used `ATTACH PARTITION` to lock less than the publisher. PostgreSQL plans a
query before it takes the query's snapshot, so a reader had the old list of partitions and the new snapshot. The publisher's
`PARTITION OF` excludes that by its exclusive lock, and the applier now takes that lock too. A wait with a timeout was
rejected, because it would only make the fault rarer. Beside a prepared transaction that holds the parent, the lock cannot be
had before a verdict that is later in the stream, and the weaker lock remains.

Seed 524 lost a slot, explicitly, after a copy was restarted on another relay: the switch read the log from the start of an
earlier snapshot that no table used any more.

## A wrong repair after `skip`

Seed 818 ended with NULL instead of 7 in one row of `history.conflict`. The defect was in the campaign. `missing-column` adds
a column whose default, 7, exists only on the publisher. A later `conflict` inserted a key on the subscriber, skipped the
publisher's INSERT of that key, and kept its own row, which had NULL in that column. The repair now writes the whole row.
Setting the default on the subscribers was rejected, because it would hide an applier that omits the column.

## Campaigns with a background load

Each ran on 24 of 32 cores beside other tests, on a tmpfs, with PostgreSQL 18, two relays, all features, and
`--rate 1000 --clients 16`. The rates include the outages. Only 550 to 650 commits a second had receipts (370 with seed
702); the freight transactions went to one subscriber, and were checked by their invariants and the final comparison.

| Seed | Product | `--background-rate` | Injections | Faults | Seconds | Commits a second: mean, median | Violations |
|---|---|---|---|---|---|---|---|
| 702 | `e230d15` | 26,000 | All, with a standby | 54 | 352 | 4,647, 2,797 | 0 |
| 703 | `efa9b9c` | 26,000 | All faults, conflicts, removed partitions and delayed verdicts; no standby | 56 | 203 | 19,309, 26,762 | 0 |
| 704 | `efa9b9c` | 26,000 | Kills, cuts, table copies, synchronous failovers of both sides | 55 | 103 | 11,139, 13,236 | 0 |

Only seed 703 reached a mean of 15,000, and it had no failover and no copy but the initial ones. Seed 702 ran at a load
average of 135 to 175, and several of its rounds lasted long enough for the load to drop to a tenth.

## Parallel campaigns of release 0.2.0

Each campaign had its own 8-core machine, all features, and about 600 commits a second. They covered versions 15 to 18 on both sides, one and two
relays, standbys, `--adopt` and `--upgrade-from`.

| Commit | Seeds from | Campaigns passed | Faults | Failures |
|---|---|---|---|---|
| f0cb03d | 618 | 13 of 14 | 535 | The snapshot without a new partition |
| 3b96cc1 | 818 | 10 of 14 | 1,378 | Two defects of the campaign; `blocked` during a restart of the publisher (83a4fd5); a needless "upgrade the applier" (adb402f), first mistaken for a wrong combination of flags |
| 9363fdb | 918 | 27 of 30 | 1,456 | That upgrade stop; `blocked` after three terminated backends (1b57056); a new applier prepared later transactions while it retried a conflict (a0519f0) |
| a0519f0 | 1018 | 14 of 14 | 810 | |
| 22cda78 | 1118 | 29 of 31 | 1,542 | The stop below |

The last row checked 303 copies and 16.9 million snapshots.

In seeds 1158 and 1160, the subscription with `removed_partitions = "keep"` stopped during `copy-table` of another table, because the copy had
extended to the table with kept rows. 8c5c8f2 had retained the Prepare entries that the subscriber prepared, but a held stream also read those of verdicts
outside its row filter, which no slot retains, and then fell back to a copy of all tables. It now passes such a verdict without rows.
`TestVerdictOutsideSliceDoesNotExtendHeldCopy` produces the same stop without that change. Two shorter campaigns with these seeds did not reproduce it on
59b1c9e, because the log's floor must pass the PREPARE during the copy.

## Release 0.3.0

| Commit | Campaigns | Commits a second | Faults | Result |
|---|---|---|---|---|
| c516fa9 | Seeds 2300 and 2301, on 32 cores | 24,700 and 26,000 | 298 | No violation |
| c516fa9 | 12 on 8 cores each, with adoption, failovers of both sides, and upgrades from 199f98b and 59b1c9e | 550 to 800 | 1,483 | No violation |
| c516fa9 | Eight machines, with power losses and partitions | 11,000 | 21 | No violation |
| e39e0cc | 11 on 8 cores each, as above | Not recorded | 1,349 | Ten had no violation; seed 2405 failed |
| e39e0cc | Seed 2400, on 32 cores | 24,600 | 140 | No violation |
| e39e0cc | Eight machines | 11,900 | 18 | No violation |

Seed 2405 ended in round 25, because an applier had reported `blocked` during a copy: it waited for a lock of a long-lived session, probably the campaign's reader, and
continued within seven seconds. The campaign then stopped the daemons, so the checker reported the last transactions as missing, and the final state was not checked. See [below](#seed-2405).

Seed 2308 ran twice. At first the load's client took the shutdown of a parallel worker, during a restart of the publisher, for its own defect. It now counts as a refused transaction.

The tests found one further defect after c516fa9. `NO INHERIT` does not lock the parent, so a reader that was planning a query kept the detached partition in its cached plan (e39e0cc).

### Seed 2405

Its logs were lost, and the seed passed when it ran again. The first guess was the order of locks: each attempt learned one table of the reader's order,
and a paused copy that altered eight tables needed seven attempts and reported `blocked`. That defect is real, and the attempt after a deadlock now
locks all altered tables together. But the campaign alters only two tables.

A build that logged every lock timeout showed that all were at the applied LSN 0, in first copies. The duration of a wait was measured from the first timeout at
the same LSN, which can belong to an earlier `resync`. `testbed faults --seed 8 --relays 1 --rate 1000 --clients 16 --only '^resync$'` failed in round 1
with the same symptom: a wait of 0.32 s counted as 19.9 s. Each copy now starts anew, and the time between two attempts counts only if the same transaction still holds
the lock. That command then passed, and so did seed 2405 with 65 faults, both with PostgreSQL 18 on the subscribers. No check of the campaign changed.

A failed campaign now restarts the daemons, and checks the final state if they recover.

## After the guards, the confinement and the switch of relays within a session

| Commit | Campaigns | Commits a second | Faults | Result |
|---|---|---|---|---|
| a421c7c | 12 on 8 cores each, with adoption, failovers of both sides, and upgrades from 199f98b and 59b1c9e | 470 to 4,000 | 1,083 | No violation |
| a421c7c | Four on 32 cores, two at a time | 16,700 to 20,700 | 229 | No violation |
| a421c7c | Eight machines, with power losses and partitions | 8,600 | 21 | No violation |
| 7f39a83 | 15 on 8 cores each | Not recorded | 1,337 | No violation in the histories; seeds 3405 and 3416 failed |
| 7f39a83 | Eight machines; the background load commits asynchronously | 20,500 | 20 | No violation |
| 37536c9 | 13 on 8 cores each, including seed 3405, and seed 3416 twice | 545 to 790 | 1,307 | No violation |
| 37536c9 | Two on 32 cores | 17,300 and 19,400 | 114 | No violation |
| 37536c9 | Eight machines | 20,800 | 11 | No violation |

No campaign above 15,000 commits a second had an adoption, an upgrade or a failover of the publisher.

**Seed 3405.** A copy created its staging table while the stream, behind a backlog, had a prepared transaction that locked the table. The lock watcher
cancelled the wait, and the copy reported `blocked` for a second. Staging now restarts up to eight times before it reports such a lock (37536c9).

**Seed 3416 is unexplained.** The final comparison found the three rows of `history.event_day` missing on the subscriber of `history_columns`. No statement of the campaign
adds that table to that publication, yet the publisher's `pg_publication_tables` must have listed it. The last round had run `VACUUM FULL pg_publication_rel`
during two failovers of PostgreSQL 15, and the view trusts an index of that catalog, so a damaged index on the publisher would explain it. That is a guess: the next campaign
overwrote the servers' logs. The two later runs of that seed prove little, since a seed does not fix the schedule.

## With the general mechanisms of 0.5.0

Both runs used the product code of 38c60230 or a few commits later, on a machine with other work.

| Arguments | Faults | Violations |
|---|---|---|
| `--standby --seed 501` | 103 | 0 |
| `--upgrade-from` 0.4.0, `--seed 502` | 101 | 0 |

A first attempt of the second run failed in round 0, before the upgrade. The workload had gained moves of TOAST values across a filter, at which 0.4.0 stops.
Those moves are now the feature `toast-moves`, which starts after the upgrade like all others.
