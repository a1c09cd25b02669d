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

## A second independent review

It used PostgreSQL 15, the documented roles, and names with quotes, percent signs and line breaks. The seeds 910000 to 910089
and 920000 to 920089 of `testbed compat --commands` passed.

| Case | Finding |
|---|---|
| `promote` after `RESTART WITH` or `setval(..., false)` | It reported readiness, and the sequence began at 1, because `pg_sequence_last_value` is NULL until the next call |
| The subscriber has `GENERATED ALWAYS` for `BY DEFAULT` | No difference was reported, and explicit keys failed |
| One table rejects its correction | `repair` undid all tables, so the remedy of a conflict in another failed |
| A copy has a value that the subscriber rejects | The remedy was `check`, which reads no rows. The code is now `copy_rejected` |
| The first start waits for a prepared transaction | `status` said only "bootstrapping" |
| `check` beside a prepared `ALTER TABLE` | It waited for the lock on the subscriber |
| `uninstall` with a view on one of its tables | It kept the view, but did not name it |
| Marked values in more than ten failures, and a password in each DSN | None reached a log |
| `repair` of a key that is equal but has other text, as 1.00 for 1.0 | Not changed: the row is replaced, and loses its local columns |
| 26 variants of the configuration file | 12 gave the expected result, and 14 were refused with their cause |

`incomplete_row` needs a prepared transaction that adds and drops a column under the name of
another. `outdated_value` needs one that renames a label and changes the column to a domain. `low_wal_level` could not
reach `status`, and is deleted.

### Time of each command

Seconds, in single runs on a machine whose load was one to three times its 32 cores:

| Command | 1,000 rows | 10 million rows | 10,000 tables |
|---|---|---|---|
| `check` | 0.2 | 0.2 | 60 |
| `verify` | 0.5 | 24 | 100 |
| `repair` | 0.4 | 21 | 100 |
| `verify --schema` | 0.4 | 0.6 | 14 |
| `promote` | 0.8 | 0.9 | 32 |
| `adopt`, after the change below | 0.4 (one row) | Not measured | 10 |
| `status`, `wait`, `resync`, `drop`, `uninstall` | Below 2 | Below 2 | Below 2 |

The time was spent in each table's queries. `check` now reads 200 definitions at once. `verify` and `repair` no longer plan
each catalog query again, prepare each scan, or query the two servers in turn. Those three changes were not timed
separately. Three alternating runs with 10,000 tables:

| Command | Before | After |
|---|---|---|
| `check` | 41, 49, 50 | 11, 15, 10 |
| `verify` | 77, 83, 80 | 31, 43, 36 |
| `repair` | 82, 112, 73 | 51, 67, 53 |

A sum of the row hashes of 10 million rows took 5.5 s. It would decide only an idle, equal table, and was not built.

## Rows that WAL lacks

`wait` and `status` exited with 0 while an unlogged partition had rows of the slice, and the manual had narrowed I1 to say so. Those rows never arrive, so that was a false confirmation.

| Option | Result |
|---|---|
| Stop the subscription at an unlogged partition | Rejected. WAL does not show whether it has rows, and loading a partition before `SET LOGGED` is ordinary use. |
| Wait until the rows arrive | Rejected. Without an operator's `SET LOGGED` they never do. |
| **Ask the publisher, and exit with 7** | Chosen. One query of `pg_class` rules out the usual case. Otherwise the commands read at most one row of the slice from each such partition. `promote` uses the same function. |

`wait` checks before it reads its position, so the position follows a concurrent `SET LOGGED`. `wait --lsn` claims only that position, and works without the publisher. `status` checks only if all else is healthy,
and if it reaches the publisher within a second. The state and its metric come from the applier, which cannot know those rows, and stay `streaming`.

## Cases that are no false confirmation

| Case | Why I1 holds |
|---|---|
| `status` exits with 0 during an automatic copy | I1 permits rows that are arriving. The state is `copying`, a copy that makes no progress becomes `blocked`, and `wait` does not succeed. |
| A publisher that was abandoned before the upgrade has no epoch | If it returns within the publisher's `dsn`, a relay can follow it. The subscriber's position from the `resync` is not in that history, so the applier exits with a loss, and nothing confirms. Only another `resync` copies its rows. The changelog has the step that prevents this. |
| An `INHERIT` that 0.2.0 missed between flat tables | Each table has all its rows, which is what I1 claims. The catalog equals that of tables which an operator has deliberately left flat, and `verify --schema` reports the link. |
