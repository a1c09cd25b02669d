# Saved rows, and consent for a resync

## The problem

Seven scripts of `testbed/bugs` showed that a copy, a rewrite or a `TRUNCATE` silently destroyed data that only the subscriber had, or gave it to another row.
Three more cases had no script: an automatic copy deleted a locally inserted row, it erased a retired attribute, and a `TRUNCATE` after a restore emptied a loaded partition.
An earlier prototype had reproduced all of them at 10f5c061. With the guards below disabled in two batches, 14 of the new scenarios and 14 runs of the scripts failed.

The cause was the same everywhere: the code guessed. Equal published values counted as proof that two rows are one. A table that had kept its OID counted as proof that the
publisher was not restored. Recorded partition bounds stood in for the rows that a merge would delete. Each better guess had caused a new false stop.

## Why no guess can work

`ALTER id TYPE bigint USING 3 - id` on two otherwise equal rows writes the same WAL as a plain widening that visits them in the opposite order. A `resync` has no WAL at all.
A dump of a partition that was detached, loaded and attached equals a dump after an `INSERT` into it. (The first and the last were tested for an earlier prototype, and not repeated.)
A row's `xmin` could show its writer only if the applier kept all its XIDs and those of its subtransactions, and a restore replaces them.

## The decision

Without proof, the applier saves the row in `pgfanout.saved_rows`, or stops.

| Situation | Behavior |
|---|---|
| A merge deletes a row | Saved, unless the change log shows its deletion during the pause, or a retired table has a copy |
| A merge overwrites a column that has no record for that column of the publisher, or a retired attribute | The differing rows are saved |
| An automatic copy overwrites a value | Saved, unless the change log shows an update of that row during the pause |
| A rewrite has no new version of a row | Saved |
| The keys' history is unknown, and the value is retired or unlisted | Saved, and reset to the default |
| The keys' history is unknown, and the value is the subscriber's own | Stop; `resync --pair-by-key`, `resync --table` or the repair SQL consents |
| A `resync` would delete a row under `"keep"` or without published deletes | Stop; `--remove-kept-rows` consents, and the row is saved |
| A removal empties a leaf that only an upgrade or a restore has accepted | Saved |

This deleted `retireReplacedTables`, `trySavingTable`, `keptrows.go`, `listNewlyUnlistedColumns` with its field of the protocol, two variants of the pairing check, and the test of which tables need released keys.

## Options

**How the rows reach the table.** Only a table's owner may plan or run a statement on it, and that role may not write `pgfanout.saved_rows`.

| Option | Result |
|---|---|
| A `SELECT` of the surplus rows before the `DELETE` | Rejected by reading. A row that commits between the two statements is deleted unsaved, and the anti-join runs twice. |
| A view or table that the owner may insert into | Rejected by reading. It costs DDL and locks for each table, and the owner's code could forge rows. |
| A plain cursor that the owner declares and the applier fetches | Rejected by reading. The fetch would run the casts of an unmapped staging table as the applier's role. |
| **`DELETE ... RETURNING` in a PL/pgSQL cursor** | Chosen. `MOVE FORWARD 0` runs such a portal to its end inside the executor, and the fetch reads only its tuple store. A `SELECT` gets the same effect from a materialized `WITH` query that is read and rewound. |

**The format.** `to_jsonb` can call an owner's cast. An object of texts restores `json` columns wrongly through `jsonb_populate_record`, and is limited to 256 MB. The text of the record is exact and needs no column list in the
statement. `parse_saved_row` splits it by the stored names, so that it survives later DDL.

**Who may read.** Row security would exclude `pg_read_all_data`, but fails that role's `pg_dump` even for an empty table. It is therefore enabled by the first row of a table that has row security itself, whose dump fails anyway.
Default privileges are revoked. A relay never publishes the schema `pgfanout`. Built-in decoding of `FOR ALL TABLES` does, to a consumer that already receives the original table.

**The row count.** An exact count of a large table would delay the monitor's confirmations, and a counter would miss the operator's `DELETE`. The monitor counts a sample of at most 16 MiB.

**Rows that are provably the publisher's.** The relay already reported the keys that were deleted during a pause, for tables with local partitions. It now does so for every paused automatic copy, so the copy for a lost TOAST value saves nothing.
The applier compares the keys as text, because a cast could fail and stop the copy; a mismatch only saves the row.

The rows outside a narrowed filter are saved, although nearly all are the publisher's. The proof would be the publisher's rows under the earlier filter. Those include rows that were written after the narrowing, so neither their keys nor an answer
about them may reach the subscriber (I3). The rows of a removed hash partition are saved for lack of a condition that selects them.

**`schema_changes = "all"`.** The prototype's design saved nothing under it. That would still lose a local row, so only the rows of a retired table whose name is reused are exempt.

**One flag or two.** With one, the consent to pair a note would also move a whole archive to the saved rows.

**A table that takes the name of another.** Its equal rows first kept their local values. The independent test replaced that with the stop.

## What it costs

- Without `--pair-by-key`, a `resync` rewrites and saves every row that has a retired value. A stop would have blocked every subscription that has ever followed a `DROP COLUMN`.
- The first `TRUNCATE` or rewrite after a restore or `pg_upgrade` saves a whole partitioned table that the operator has provided, unless `accept_partitions` has run. The removal of a partition with a counterpart saves nothing.
- Every paused copy reads the change log of its pause once more, and twice if that has deletes.

I measured none of these.

## Not covered

The stream's own `TRUNCATE` and removed partitions delete a row that the subscriber has inserted into a replicated table or partition. Those are the publisher's statements, which remove all rows there too.
A `resync` overwrites a local edit of a published column, because correcting published values is what the operator has requested.

## Mistakes

- My first probe for the owner's code reported an escape. The test itself had planned a query of the table as a superuser, which evaluates the index predicate.

## Independent test

A model that did not write the mechanism tested it on running processes, and then read its code.

| Finding | Fix |
|---|---|
| A paused copy, and the copy of a returning table, overwrote a local edit or a local row whose key entered the slice. Repeating a key change deleted a local row with the new key. | Every automatic copy saves every row that loses a value. The relay's `KeyReplaced` is the only exemption: the first change of a key in the pause was an `UPDATE` or `DELETE`, and the earlier filter covers the present one. Beyond its limits, rows are saved. |
| `ALTER id TYPE bigint` deleted a locally inserted row, which the publisher had not removed (I2). | Every rewrite is staged, which deleted `needsStaging` and the direct path, and the surplus rows are saved. |
| A copy emptied a table before a lossy conversion, and saved nothing. | It saves all rows. |
| The equal rows of a successor received local values. In a table with only a key, any reused key is an equal row. | The stop for unknown keys applies, which deleted `GetSuccessionCheckSQL`. One differing row had already caused that stop. |
| One `DELETE` in a paused copy allocated a Bloom filter of 16 MiB on the relay, for each subscription (found by reading). | The first 65,536 keys are in a map. |

With the keys of updates added to the `VALUES` list of 1 MiB, a pause with 100,000 written keys saved 3,665 outdated rows. The keys are now an array constant with a separate limit.
A pause with 400,000 written keys saved 137,856 outdated rows, and the peak memory was 164 MiB in the relay and 173 MiB in the applier.

**Rewrites.** A rewrite keeps the number of rows with each key, or with each combination of unconverted values if it converts the key. Saving every row without an equal new row would need no such count, but would save
a whole keyless table at each `USING` clause. The first version trusted the count although the rewrite's transaction had changed rows, which the stream omits. An `INSERT` with the key or the unconverted values of a local row
hid that row, and so did an `UPDATE` to those values, and a converted key beside any `UPDATE`. One scenario has six such tables, and none of their local rows was saved.
The subscriber's previous and new rows then equal those of a `USING` clause that turns a published row into the inserted one, so only the relay can tell. It now reports the first insert that precedes the end of the rewrite's rows
(`HasInserts`), as it reported the updated columns. The groups consist only of values that the transaction has neither converted nor updated, and in the extreme the whole table is one group.
After an insert, an unlogged period, or in a change log before version 4, which does not mark the rows of a rewrite, no count is a proof, and every row without an equal new row is saved.
That costs nothing for a widening, and saves the whole table for an `INSERT` that a `USING` clause follows in one transaction. Sending the number of inserts would not suffice, because it does not tell their groups.
A local edit of a row whose key remains is overwritten, as by an `UPDATE` of the publisher.
Staging writes the table twice more, unlogged, and hashes both versions. In one run on a busy machine, which is only a hint, `ALTER id TYPE bigint` of 500,000 rows took 6.4 s, and 1.9 s at 10f5c061.
A cheaper design could save only digests and texts of the previous rows, and insert the new rows directly. It was not built.

**Retired values at `ALTER id TYPE bigint`.** They still move to the saved rows where no other column tells the rows apart. The catalog's records do not show a `USING` clause, even beside a new collation and a generated column.
The only alternatives are a new stop for an ordinary migration, or a value at the wrong row.

No fault was found with ordinary `DELETE` rules (enabled ones stop the copy beforehand), an owner's immediate and deferred triggers, leaves of another owner after a restore, an applier without superuser, or a dump and restore.
After a lost slot, freight's billing tables needed no flag. The stop at a subscriber-only value comes only after all rows are staged, but its repair SQL keeps them.
A restore into a database with default privileges applies those to `pgfanout.saved_rows`, as to every restored table.
