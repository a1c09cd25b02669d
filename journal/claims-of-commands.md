# What repair, adopt and promote may claim

## Problem

All three exited with 0 on evidence that did not imply their claim. `repair` deleted correct rows, `adopt` took the
position and the slot of another subscriber, and `promote` reported a database without defaults as ready for writes.

`testbed compat --commands` now runs one command in each round, in a random situation, and decides by queries on the two
servers whether the exit code was true. With the seeds 0 to 59, release 59b1c9e fails 11 of 20 rounds of `repair`, 8 of 20
of `adopt` and all 20 of `promote`. The design below passes the seeds 0 to 149. Nothing here was timed alternately, and
the rejected options were judged by counterexamples, not built.

## repair

Its expected state is a snapshot of the publisher minus the subscriber's backlog. That subtraction had four unstated
assumptions, and each lost rows when it was false:

| Assumption | Counterexample | Now |
|---|---|---|
| An Insert message adds a row | A rewrite sends all rows as inserts | The backlog passes through the stream's own filter. A table with any message other than a row change or an index is left alone; an unknown kind of message ends the command |
| The snapshot has all that the subscriber has | A commit that awaits `remote_apply` | The log is searched from the oldest active LSN for commits that a snapshot lacks |
| A snapshot shows its own time | A later rewrite, rename or `DETACH` | The copy's check of files and names, and a search of the log for DDL before the commit |
| A row that the publisher lacks is wrong | Kept partitions, another writer, other publications | The applier's records and the slot decide |

| Option | Result |
|---|---|
| Invert each schema change, as for rows | A second implementation of the applier's DDL, and a rewrite has no inverse |
| Let the applier replay the backlog while it ignores conflicts, then compare | Readers would see states that the publisher never had |
| Refuse the whole command on any pending DDL | An unrelated migration behind a conflict would make the printed remedy useless |
| **Refuse each table by itself, and exit with 1** | Chosen |

`pg_stat_activity` shows a commit that awaits a standby more cheaply than the log does. It needs a further privilege, and
misses a backend that is paused between its flush and its visibility.

Cancelling a scan does not release its lock while the backend is idle or blocked on its socket, so a second connection
terminates it, as for a copy. The table is then compared again from its start. Scanning by block ranges would keep the
progress, but the comparison needs one sort by key.

## adopt

A built-in subscription continues from the later of its origin and its slot. Any consumer advances the slot, so that
proves nothing about this subscriber.

| Option | Result |
|---|---|
| Use only the origin | An idle slice has its origin before the start of the change log, and could never be adopted |
| Refuse a disabled subscription | It also refuses the second run after an interruption |
| Always compare the rows | A scan of everything while nothing replicates |
| **Require the slot to be active exactly while the own worker streams, search the log between the two positions, and compare rows only if that is inconclusive** | Chosen |

A backup that lacks nothing passes all of that while its original is down. Adopting it is correct, but dropping the slot is not.

| Evidence that the slot is this server's | Result |
|---|---|
| Only a running subscription | Every disabled original would leave a slot that retains WAL |
| No `backup_label.old` | A copy of a stopped server has none |
| Table statistics with writes | They survive a copy of a stopped server |
| **A running subscription, or an origin whose `local_lsn` is beyond the end of recovery** | Chosen. A checkpoint does not store that value, so only this run of the server can have set it |

A clone whose subscription is enabled has already taken the slot through PostgreSQL itself, and counts as its consumer.

## promote

`pg_dump` would print the definitions, but it is not installed beside an applier, and knows neither slices nor what the
subscriber already has. The comparison reads both catalogs instead. The server's text of a definition is not a fixed
point: parsing it again flattens the ANDs of `BETWEEN`, and moves the cast of a `varchar` IN list to its elements.
A constraint's text also omits the storage options of its index, so the first version reported such a primary key again
after its own SQL had run. With 3,000 missing tables, the comparison printed 24,000 differences in about 4 s.

The query for a column's sequences was quadratic without statistics. Each of its subqueries now has only the conditions of
one index. `promote` with 6,000 sequences, which had exceeded 40 s, took 3 s in one run.

## A former primary of the subscriber

Only something outside the subscriber can remember that a standby was promoted. A column of `pgfanout.slots` would reach
all relays, but a built-in `FOR ALL TABLES` subscription stops at a column that its placeholder table lacks. The applier
has no directory. Each relay therefore stores the host in a file, and the applier repeats its request every 3 s for a relay
that was down.

## An independent review

The cases are in `testbed/compat/testdata/commands_beside_features.txt` and `commands.txt`.

| Case | Finding |
|---|---|
| `verify`, `repair`, `skip`, `dump`, `resync --table`, `drop` and `promote` at a deferred PREPARE, or between it and its verdict | None |
| `repair` and `verify` beside retired tables, columns and types, and before the applier has retired them | None |
| The SQL of `verify --schema` runs before a pending rename | None |
| A `serial` column or its table is dropped and created again | The new default used a sequence that the retired column owned, which could then not be dropped. The script now moves it |
| The publisher detaches a sequence from a table and drops the table | By reading: `promote` did not advance it |
| The subscriber has `integer` for `bigint`, `text` for `citext`, no case-insensitive collation, or fewer enum labels | Types were not compared. The applier's test does not serve, since it accepts a type that rejects values |
| `verify` while a prepared `ALTER TABLE` locks a table | It ignored `--timeout`. On a stopped subscriber it had no limit either, while it fenced the applier that would release the lock |
| `repair` while a prepared transaction locks a differing row | It changed nothing, so the printed remedy of a conflict before that verdict always failed. It now leaves only that row |
| A PREPARE that was rolled back updates a missing row, which a later commit deletes | `repair` exited with 0 and the conflict remained. Inserting the row would show values that never committed, so it now names the transaction to skip |
| A command reaches only a former primary of the subscriber | Commands now ask the relays as the applier does, and keep that timeline for their later connections |
| `drop` with known verdicts | It committed in prepare order, and ahead of missing commits |

For `drop`, a rollback would keep P2 but contradict the publisher's outcome, and a commit does the opposite. Only a refusal
keeps both, so it commits only those transactions that the change log shows to be next, in that order.

Six attempts to provoke `incomplete_row` and `outdated_value` with DDL in or beside prepared transactions ended without a stop.
