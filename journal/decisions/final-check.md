# The final check of the promises

A model that had written none of the code listed the promises, and checked a record of clients against them while nodes failed. It then fixed what it found, so no other model has checked those three fixes.

## The promises

The sources are the user's requirements and the manual, which also states each promise's limits. The column "Check" has H for a promise that the histories below test, and S for one that only
the regression scripts and the project's own tests cover. T marks a promise that only the project's own tests cover.

| ID | Promise | Check |
|---|---|---|
| P1 | An acknowledged commit reaches each healthy matching subscriber exactly once. Rolled-back work is never visible. | H |
| P2 | Every snapshot is a prefix of whole transactions in commit order. A copy appears in one transaction. | H |
| P3 | A PREPARE arrives under its GID, before any later commit while it is in doubt. It survives restarts, and ends once with the publisher's outcome, at its verdict's position. | H |
| P4 | A conflict stops only that subscriber, exactly before the transaction, and reports its LSN. The stop survives faults, and ends once the row is repaired. | H |
| P5 | A lost slot shows `lost` with a reason, the applier exits with 3, and nothing applies until `resync`. A slot above its limit is lost. | H |
| I1 | `streaming`, `applied_lsn`, and the success of `wait` and `verify` are true. A stall says why within 10 s. | H |
| I2 | The publisher's writes wait at most 1 s. Rows that the publisher did not remove are deleted only on a command, or are saved. | H |
| I3 | Nothing outside a slice reaches its subscriber. No table's content stops a relay or another subscription. | H for rows and columns; S |
| I4 | An applier is at least as fast behind a backlog as when it is current. | Benchmarks |
| B1 | 14 subscribers follow 40,000 txn/s with 5,000 open transactions, in bounded memory. | Benchmarks |
| R1 | Kills, pauses, cut links, a full disk, and one relay's old or empty disk lose no slot. | H |
| R2 | Relays have identical entries, and an applier moves to another relay by itself. | H |
| R3 | A synchronous failover of either side needs no copy. Relays never return to a former primary. | H |
| R4 | A subscriber keeps every commit below `confirmed_lsn`, or for which `wait` succeeded, through its crash or synchronous failover. | H |
| R5 | After a subscriber's asynchronous failover, the missing commits are applied again, or the slot is lost. | H |
| R6 | A second applier fences the first, which exits with 4. | H |
| R7 | Data of an earlier release continues without a copy, with a backlog and prepared transactions. | H for 0.4.0; S |
| N1 | A standby applier takes over from one that is killed, paused or cut off, and delivers its verdicts. | H |
| N2 | If the relays wait for the promoted standby, no subscriber has an erased commit, and no slot is lost. | H |
| N3 | With `restore_command`, an outage of all relays beyond `max_slot_wal_keep_size` loses no slot. | H |
| N4 | After `wait_for_lsn`, a query sees every earlier commit and every earlier PREPARE in doubt. A snapshot has all commits below its `get_applied_lsn`. | H |
| N5 | A copy of an added table, of a wider filter or by `resync --table` runs beside the stream, and keeps P1 to P4. So does a narrower filter, and a copy with `copy_dsn`. | H |
| N6 | `repair --key` and `--conflict` correct exactly the rows that differ, under load. | H |
| N7 | `resync --rewind` returns a subscriber to the publisher's history and saves the erased rows, or refuses and changes nothing. | H |
| N8 | A change of `publications` acts as one `ALTER PUBLICATION`, and has taken effect once `wait` succeeds. | H |
| N9 | A row that a copy removes is in `pgfanout.saved_rows`. | H |
| N10 | `upgrade-publisher` keeps every slot, and relays of two releases run side by side. | T |
| N11 | A consumer receives the messages of a real `pgoutput` slot, and only those of its publications. | T |
| C1 | A copy survives faults, waits for no prepared transaction, and completes under recurring DDL. | H |
| C2 | Subscriber-only values stay with their rows, or are saved, or the copy stops. | S |
| D1 | New, renamed, converted and dropped columns, renamed tables and partitions commit with their transaction's rows. | H |
| D2 | Rewrites of tables and catalogs on the publisher, and maintenance on the subscriber, change no row and cause no deadlock. | H |
| D3 | Other DDL is followed, or stops with repair SQL. Retired tables and columns keep their data. | S |
| T1 | PostgreSQL 15 to 18 mix freely. | H |
| T2 | Types, encodings and row filters give PostgreSQL's result, or stop. | S |
| T3 | Replica triggers fire once for each change, in order. | H for the count; S |
| K1 | The exit codes, `status --json`, `check`, `skip`, `drop` and `dump` behave as documented. | S |
| A1 | `adopt`, sequences, `promote` and `uninstall` keep the exact position, or refuse harmlessly. | S |
| A2 | After `promote`, the write fence refuses writes on the publisher. | T |
| S1 | TLS credentials confine a subscription to its slice. No password is logged, and no owner's function runs as pgfanout's role. | S |
| S2 | The documented roles suffice. | H |
| M1 | Metrics, health checks and alerts are true. | S |
| L1 | Relays and appliers stay within their documented memory and connections. | S |

## Method

The checker shares no code with the project. It is the one that checked release 0.3.0, extended for N1 to N9.

- **Load.** 32 clients run transfers with hot rows, changed keys, rows that cross a filter, TOAST values, savepoints and rollbacks. 15% to 60% are prepared, some for up to a minute. Further clients run DDL and transactions above 16 MiB.
- **Deployment.** One publisher with up to two standbys, two relays, and three subscribers: everything, a row filter and a column list. The servers have `fsync = on` on tmpfs, so no run loses unsynced writes.
- **Record.** Each client records its outcomes. `pg_waldump` supplies the publisher's commit order and the subscribers' `COMMIT PREPARED` records. A reader on each subscriber records the checksums of all tables,
  the GIDs and `get_applied_lsn` about ten times a second. The results of `wait`, `wait_for_lsn` and `status` are recorded too.
- **Check.** A sequential model replays the commit order, including the branches that failovers have erased. Each snapshot must equal one of its states, at or after every position that was confirmed before the read.
- **Faults.** `SIGKILL`, `SIGTERM` and `SIGSTOP` of relays, appliers, servers and single backends; dropped and reset links; truncated streams; old, empty and full relay disks; and failovers of both sides, also two in a row.

The rates were 150 to 2,500 txn/s, on a few shared cores. These runs therefore say nothing about faults at 40,000 txn/s. The checker counts a takeover as failed only after 60 s, and it reports the times of I1 and I2 without asserting them.

Fourteen kinds of violation were planted in real records, such as a lost commit, a wrong verdict, an early `wait_for_lsn` and an outdated slice. The checker reported each.
It accepted two first attempts at an outdated slice, each of which falsified only one change. It detects that violation only after a `wait` has succeeded between two changes.

## Defects

| Finding | Cause | Correction |
|---|---|---|
| `wait_for_lsn` confirmed a commit of the new primary that the subscriber lacked, twice in 13 failovers with `wait_for_standbys = "none"` | The new timeline reuses the LSNs of the erased WAL, which the subscriber had passed. | The routines take the publisher's timeline. |
| A standby applier did not take over for 60 s, in 1 of 12 faults | The paused applier was in its recovery, and held the fence exclusively. Its successor had to join the fence before it could terminate anything. | `StartSession` terminates a holder that has also joined, unless its own epoch is superseded. An operator's command does not join, and is still awaited. |
| With `copy_dsn`, a copy lacked a row, and after a failover the publisher itself had lost rows | [An imported snapshot](copies-from-a-standby.md#an-imported-snapshot-is-wrong-on-a-standby), by its symptoms. Another test had found it minutes earlier. | That correction. Later campaigns with `copy_dsn` and failovers had no violation. |
| A trigger's join took 446 times as long as in 0.4.0 | A batch runs its triggers without hash and merge joins. | [Such a function shares no batch.](batched-triggers.md#what-a-batch-may-change) |

The first idea for `wait_for_lsn` was to mark the position as incomplete when the applier learns of the loss. It was not built: both observed cases came within 0.3 s of the promotion, about when the applier learned of it, and a stopped applier never does.
An LSN alone cannot name a commit in two histories, so a call without the timeline still has the defect. So has a restore that keeps the timeline.

One limit remains. While a change of `publications` pauses the stream for a copy, `repair` refuses. If a missing row of another table stops that copy, the operator must insert the row, as `status` says.
Each refused `repair` also ends the applier's session.

Five other runs failed because of the checker itself:

- It closed a copy's interval before the changed file had taken effect, and then ran `repair` into the limit above.
- It gave a trigger's owner no privilege on the audit table.
- Its reader of a subscriber's WAL fell behind the removal of segments.
- It accepted a rollback for DDL only directly at that DDL. A subscriber's failover had undone the commits in between, and no commit became visible until the transactions were prepared again, as P3 requires.
- It compared a `get_applied_lsn` from before a promotion with the commits of the next timeline, because the erased WAL had none of the modeled transactions.

## Results

| | While the code changed | On the last code, 77e1f2f5 |
|---|---|---|
| Campaigns; their total duration | 44; 108 min | 8; 23 min, two at a time on 3 cores |
| Committed transactions; PREPAREs | 1,164,720; 301,975 | 158,884; 51,599 |
| Snapshots | 176,127 | 27,946 |
| Successful calls of `wait`; checked calls of `wait_for_lsn` | 7,275; 11,398 | 802; 1,480 |
| Faults and operations, apart from truncated streams | 3,474 | 391 |
| Failovers of the publisher; of a subscriber | 178; 81 | 22; 6 |
| Kills, pauses and cuts of an applier that has a standby, with a check of the flow | 168 | 30 |
| Outages of all relays beyond the retained WAL | 29 | 6 |
| Rewinds; refused rewinds | 68; 10 | 7; 2 |
| Widened or narrowed slices, by a filter or by `publications` | 205 | 27 |
| Campaigns that failed | 3 by the defects above, 5 by the checker's own | **0** |

The last code did not repeat the campaigns with full disks, rewritten catalogs, the slot limit, the upgrade from 0.4.0, asynchronous failovers of subscribers, or 2,500 txn/s.

Three times exceeded the manual's figures, without a wrong row:

- After 10 of the 198 faults of an applier, a new row took 9 to 27 s, apart from the defect. In the longest case the standby took over after about 6 s, and then applied DDL behind prepared transactions on overloaded cores. The others were not examined.
- After both relays had restarted, `status` showed `streaming` with an earlier `applied_lsn` for 13 s. The applier was applying what it had already received, and opened its next stream only afterwards.
- A backend waited up to 2 s for a relay's write of `pgfanout.slots` or `pgfanout.relays`. The clients never write those tables.

## The regression scripts of earlier releases

Of 426 independent scripts for the bugs of releases 0.2.0 and 0.3.0, 417 passed unchanged. They ran near the start of this check, and not on the last code.

| Script | Classification |
|---|---|
| `trigger_inherits_planner_settings` | The regression above. It passes on the last code. |
| `stop_cause_hidden_with_one_relay_down`, `resync_lets_copy_delete_local_rows`, `repair_uses_other_publications` | Each expects a stop at changed `publications`, which are now followed. The project's version of the first names a missing publication instead. The second passes without that expectation, with and without a `resync`. `repair` refused during each pending change in the campaigns. |
| `key_conversion_moves_retired_values` | The values now move to the saved rows. |
| `unlogged_partition_is_omitted` | `wait` now exits with 7, which the script's setup does not expect. It passes once it accepts that. |
| `truncate_breaks_snapshot` | The behavior is unchanged. It is now a documented limit of P2, although the project's list calls the script fixed. |
| `dropped_constraint_of_unused_domain_remains` | A known issue |
| `large_copy_plan_memory` | A known issue that has grown: a copy of 60,000 columns takes 292 to 301 MiB, against 260 to 264 MiB in 0.4.0 and a bound of 256 MiB. |

## Changed tests

| Change | Verdict |
|---|---|
| Archive tests fill segments, and set `trusted_archive_lsn` | As strict. Two new cases require the stall at a switched segment. |
| The campaign's trigger check omits copies | It always did; the change only identifies them correctly. It finds merged calls, but no missing or repeated call. |
| The campaign accepts stops for kept rows after a rewind | **Tightened.** It accepted them at every subscriber, and now only at the one with `removed_partitions = "keep"`. |
| The two scripts for the lag alert use another filter | **Tightened.** They passed if the stream did not lag at all, and now require the alert and the absent commit. |
| `TestCopyRebuildsOnlyReproducibleIndexes` | As strict: it compares the comments, `CLUSTER` marks and replica identities of the four indexes. |
| `TestComparisonIsRepeated` | As strict: its case of a local `TRUNCATE` fails without the comparison of the files. |
| The comparison with real slots | Each accepted difference is in the manual. It now also compares each row's LSN, the origins and the flag `CASCADE`. |
| `testbed/scale/subscriptions.go` | The former scenario is unchanged in `clients.go`. The new one compares every subscriber with its slice. |
| `testbed/bench/catchup.go`, `testbed/patroni` | The timed interval and the assertions are unchanged. |
| Waits in `TestTransactionThatSurvivesAFailoverCommitsUnreplaced` and the upgrade beside a downstream slot | Each adds only a precondition. |
| The consumers' history serializes the writers of equal rows | Accepted: a real slot has the same deadlock. |
| `TestOrigins` uses one slot for each value of `origin` | As strict. A new test covers a change of that option. |
| A script finds the connection of a range by another query text | As strict, by reading. |
| Tests of batched triggers declare their functions | As strict. New cases require the isolation without the declaration. |

The invariant I2 now permits a deletion after the row is saved. That is less than the requirement, which permits one only on an operator's command. No row is lost, but an application no longer finds it in its table.
