# Prove a changed file harmless, or copy

**Problem.** `TRUNCATE`, `VACUUM FULL` and a rewrite all give a table a new file, and only the first loses rows. Release 0.4.0 told them apart by `reltuples`, the distance between file numbers, the counts of
`VACUUM` runs, the applier's recent statements and markers of a clean stop. Five scripts still lost rows silently, and one stopped falsely. Two of them left identical states, so no better guess existed.
`accept_table` also accepted whatever files a table had at the next check, so any replicated DDL or `repair` hid a `TRUNCATE` before or after it.

## Decision

A leaf with a new or missing file is intact only on one of three proofs. Otherwise its table is copied, which is safe now that a copy saves the rows that it deletes.

| Proof | Why it holds | Cost |
|---|---|---|
| A row precedes the `xmin` of a snapshot that had the former file. | The writer of a row after a `TRUNCATE` had not ended at that snapshot. `VACUUM FULL`, `CLUSTER` and freezing keep each row's `xmin`. | At most 10,000 rows and 32 blocks, once for each new file |
| The leaf has never had a replicated row. | A transaction records its first insert into such a leaf before it ends. | One statement in each batch that writes a table with an unwritten leaf |
| The subscription has replaced the file itself. | The transaction records the former and the new file. A former file other than the recorded one is still examined. | Two queries for each DDL statement, as before |

A copy, a `repair`, a replicated `TRUNCATE` and `accept_table` record the files that they leave. Replicated DDL no longer accepts anything but its own change.
After a restore, which changes all OIDs and XIDs, a table needs as many leaves with restored rows as it had written ones.

A table that had rows, and whose `reltuples` is -1 under an unchanged layout, still awaits an operator, who may have intended the `TRUNCATE`. That sign and the sampled `has_rows` are no proofs.
They only choose between two safe outcomes.

With 3,000 tables and 1,000 partitions, a check without changes took 50 to 75 ms instead of 105 to 115, the first after `VACUUM FULL` 2.3 s instead of 4.9, and the first after a restore 1.3 s instead of 1.7.
Those are single runs on a busy machine, and only a hint. A first version, which read every leaf through `has_partition_rows`, took 6.1 and 4.3 s.

## Options

| Option | Result |
|---|---|
| A `TRUNCATE` trigger | Exact in an earlier prototype. It needs ownership, cannot be created beside a prepared transaction, and does not see a failed restore. Not repeated. |
| A comparison with the publisher, or counts of rows | [Built and undone](../bugs/refilled-table-unnoticed.md) earlier. |
| Only the proof by an old row | No empty leaf has one, so `VACUUM FULL` or a restore of a table with a partition for next month would copy the whole table. Hence the second proof. |
| The applier's memory of its inserts as the second proof | It knows the root and not the leaf, and a dump lacks it. |
| Clearing "written" whenever a leaf is empty | That needs either a statement in every batch of every table, or a handshake with the running batches. It is cleared only under the fence at a session's start, for a file without blocks. |
| Storing the horizon at every check | Two subscriptions on one idle server would each answer the other's XID with a write, without end. It stays in memory, and is stored with any other write, every 1,000 XIDs, and at the start and the exit. |
| The whole snapshot instead of its `xmin` | It would prove more beside an old prepared transaction, but `pg_current_snapshot` lacks subtransactions, so one that truncates and refills would count as earlier. |
| A deferred trigger that records the files at the end of an accepting transaction | `SET CONSTRAINTS` fires it early, and under an owner's role. The applier records after each step instead. |
| New columns in `table_files` | A prepared transaction of release 0.4.0 can lock that table, so `leaf_files` replaces it. |

## Limits

- A leaf that the stream has emptied, or whose every row it has replaced since the horizon, has no proof. Its rewrite causes a copy of its table. A transaction in doubt holds the horizon back.
- `pg_repack` and a rewriting `ALTER TABLE` leave the same rows as a `TRUNCATE` and reload, so each causes a copy unless its transaction calls `accept_table`.
- If the copy is refused or fails, as beside unverified rows from `adopt`, it is canceled so that the stream continues, and the table awaits `accept_table`. A first version predicted the refusals instead, and missed several.
- No such copy starts while the subscription is stopped at an entry. Otherwise the documented remedy for a conversion, the same `ALTER TABLE` on the subscriber, put the key's change into a copy, which could not pair the rows.
- A parallel restore loads a table by `TRUNCATE` and `COPY`. For a table without an index, a later `TRUNCATE` and reload before the first applier is therefore invisible, like any local `DELETE`.
- While a new file is locked exclusively, the check waits for the next turn, and `wait` can succeed. No reader can see the table meanwhile.

**Tests.** `testbed/compat/testdata/changed_files.txt`, `lost_rows.txt` and `refilled_tables.txt`, and the scripts that the bug reports name.

## Independent test

A model ran the freight load with transactions in doubt and values in a local column. It tried `VACUUM FULL` of tables and of the database, `CLUSTER`, `SET TABLESPACE`, `pg_repack` 1.4.8, rewrites, a kill during the copy,
a failover, parallel, data-only and incomplete restores, a dump of 0.4.0, and `pg_upgrade` from 17 to 18. No copy repeated, no local value was lost, and no `wait` succeeded early. Eight scenarios passed with the race detector.

| Found | Cause | Fix |
|---|---|---|
| The copy that `adopt --lsn` schedules for a table with later changes never ran, which left wrong rows. | The check recognized its own pending copies by their mode and LSN, and canceled this one. | `IsCancelable` is stored with a pending copy. Those of earlier releases lack it. |
| Behind a small pool, a failed copy held the stream, and `accept_table` had no effect. | The pause had changed that mode. | The same (`failed_automatic_copy_holds_stream.sh`) |
| `ALTER id TYPE bigint` on the subscriber and then on the publisher stopped a table with local values, unlike in 0.4.0. | The publisher's rewrite joined the pending copy, which cannot pair rows across a conversion. | An entry that would hold the stream cancels the automatic copies, and they start again after it. |
| `VACUUM FULL` of the database made the subscription `blocked` for a moment, 8 times in 95 runs, and 9 times in 103 with 0.4.0. | `protect_tables` read the catalogs with a `lock_timeout` of 1 ms. | Only its `CREATE TRIGGER` has that timeout. One such failure in 101 runs remains, in another function with that timeout; the applier retries by itself. |

As the limits predict, `VACUUM FULL` caused the copy of a counter and of a queue, all of whose rows were recent, and a restore caused that of a table whose only row was in doubt.
`pg_repack` causes none if a check falls between its own copy and its exchange of the files, because its rows then precede the horizon.
