# Converting and retiring columns, and owning types

## Problem

An audit of 59b1c9e found 21 faults with four causes.

| Cause | Example |
|---|---|
| `ALTER COLUMN TYPE ... USING NULL` assumed that every row would be replaced | One partition was rewritten, and the others became NULL. An operator who ran the printed SQL erased the column. |
| A name was taken for an identity | A publisher's user created an enum with the name of a local one, and renamed its labels. |
| A dropped column was only made nullable | Its sequence overflowed, its generation expression blocked a conversion, and a view followed it to `note_dropped_2`. |
| A rewrite was assumed to keep its keys | `USING id * 2` moved subscriber-only values to other rows. |

## Conversion

| Option | Result |
|---|---|
| `USING NULL` under more conditions | Rejected: the statement is also printed, and is then wrong under any condition. |
| Always retire the column and add another | Loses the column's position, indexes and grants. Used only when rows must stay for a copy. |
| Cast through text | Fails for `USING length(code)`, and rounds silently. Used only on an empty table, or in repair SQL behind a check that the text is unchanged. |
| Move the rows to another table, convert the empty one, and insert the publisher's rows | Chosen. It writes every row, where the former merge wrote those that differed. That cost was not measured. |

Stored values are converted only by `getLosslessUsing`. Its test converts an extreme value between 29 types and back on a server.
A message is applied in passes: lossless conversions while referenced rows exist, then the removal of rows, then the other
conversions. A single pass could not convert a hierarchy that is published by its leaves.

## Was the key rewritten?

WAL does not name the columns of a rewrite, and `ALTER id TYPE int USING 5 - id` changes neither the catalog row nor the set of keys.
Comparing all other columns would stop at every `USING` on them. But PostgreSQL creates an index anew only if one of its columns is
altered, so an unchanged index OID proves an unchanged key. With a new OID, rows must also agree in the unconverted columns.

The filter omits the changes that precede a rewrite in its transaction, and reports whether one of them updated a key. A first version
lacked that report, and stopped the fault campaign at a DELETE before a rewrite and an INSERT after it. If a key may have changed, and a row with local values has vanished while another has appeared,
one may have become the other, and the subscription stops. It also stops if the changed rows are a permutation of the old ones.
The review below replaced that test, because two cases remained undetected: an `UPDATE` that exchanges keys and also changes other columns in the transaction of a rewrite, and a
permutation of keys together with a conversion of every column that tells the rows apart.

## Which types are owned

A type is bound to the publisher's OID in `owned_objects`. It is owned if the applier created it, if no column of the subscriber's own uses it, or if a column
that an operator provided stores that very type of the publisher in it. A first version accepted any replicated column; a subscriber's enum
below a publisher's `text` column could then still be relabeled.

## Constraints

Dropping a subscriber's CHECK when a row violates it was rejected: nothing would tell it from a local one. The relay mirrors
`pg_constraint` instead. `ALTER COLUMN TYPE` recreates a constraint under its name, exactly like `DROP CONSTRAINT c, ADD CONSTRAINT c`.
The first must keep the subscriber's and the second drop it. Checksums of the expression and of its constants tell them apart, except
when a conversion comes with a change of only an operator; a violating row is then a conflict, as before.

An upgraded relay reads the constraints by SQL, and has no page of that catalog until the publisher's next checkpoint. It misses a drop until then.

## Views

Stopping at every `DROP COLUMN` below a view would have stopped subscriptions that work today. The applier stops only when another column has a
name that the retired one has had. It records former names, because the rename and the drop are often separate transactions.
The applier does not rebuild the view itself, since the view is not its own. The printed script does, and falls back to the drop alone.

## What `testbed compat --columns` found

Seeds 4 to 11 all fail on 59b1c9e: one with misplaced local values, one at a dropped CHECK, five at a refused statement, and one with a missing parent.
In the new code it found:

- Repair SQL that dropped retired columns used their uncommitted names, and failed at views. It now records that their values may be lost.
- On PostgreSQL 18, `SET NOT NULL` on a parent after `ATTACH` leaves local constraints in the partitions, and `ALTER COLUMN TYPE` then fails.
- `REPLICA IDENTITY FULL`, the interim identity of a subscriber that publishes, is refused beside an unpublished generated column or a column list.
- A column that was converted to a local type, or that repair SQL had added, counted as provided, and handed over its type. The `NOT NULL` of such SQL rejected the earlier rows of its transaction.

After these fixes, seeds 5000 to 5047 passed: 288 cases, 4,046 statements and 455 remedies, on all pairs of versions.

## An independent review

The review ran 14 migrations in the form that Django, Rails, Alembic, Prisma and hand-written Flyway scripts give them, each against a
subscriber from `pg_dump` and one from `--create-tables`. The SQL was written from knowledge of those tools, not captured from them.
`testdata/frameworks.txt` keeps the cases that found something.

| Finding | Change |
|---|---|
| Keys that were exchanged together with other values misplaced local ones. | A pair is certain if all values are equal. Uncertain rows that share their unchanged columns must have equal local values. The filter reports the columns that omitted changes may have moved, including an insert after a delete or `TRUNCATE`. |
| `REPLICA IDENTITY FULL` made every omitted update a key update, and a backfill before `ALTER id TYPE bigint` stopped. | The filter compares values. After updates, a query finds the columns that still agree. |
| A generated column that was dropped and added again was retired under its name, and froze. | Stop. Keeping the old expression, as 59b1c9e did, is wrong whenever the migration changes it. |
| A view on a dropped column filtered by outdated values and NULL. | Stop, which reverses the decision under Views: a subscriber from `pg_dump` has exactly the views that the migration had to replace. The repair SQL consents and drops nothing. The check runs at the end of the transaction, so a column swap has one stop, not two. |
| Repair SQL above 4 KiB lost its middle. | It is whole or absent. |
| Repair SQL left a view dropped if `USING` changed values. | It saves the definition, and the applier creates it after all tables of the transaction have their rows and keys. |
| Rails repeats a column's type in `change_column`. PostgreSQL then parses `state IN (...)` into another tree, and the CHECK was dropped. | The checksum omits types and binary-compatible casts. |
| A partial unique index or a foreign key that was replaced under its name stayed. | Both have checksums. |
| Leaves below a published root, and domains, kept constraints. | `TableChange.Members`, and `typnotnull` in the mirror. |

A first version of the pairing rule also stopped at rows that had been equal in everything but their keys. No value can show that
such rows have moved, so every table of only key columns would have had to stop too; they are paired by key.

These still stop, and their repair SQL was run: a non-unique index with an operator class or a predicate that the new type does not
accept, even if the publisher has dropped it, and a foreign key whose two sides change from `integer` to `text`.

## A second independent review

### Can anything prove that a converted key is unchanged?

The first review paired rows that differ only in their keys by those keys, so `USING 3 - id` moved local values silently.

| Evidence | Result |
|---|---|
| A lossless pair of types | None: any `USING` can accompany it. |
| The same physical order before and after | None: the applier has only the subscriber's previous order. If the publisher stores 2, 1 and the subscriber 1, 2, an exchange makes them agree. `dependent_objects.txt` has that case. |
| An unchanged index OID | Proof, as before. |
| Equal local values among rows with the same unconverted columns | Every pairing gives the same result. |
| An operator's confirmation | Chosen for the rest. It names the rewrite's file node, so it covers all partitions, and no later rewrite. |

Converted columns no longer tell rows apart, since they can be exchanged with the key; that also covers tables without a key. An operator who has
converted the table after a stop is not asked again, because the second message could make them run the statement twice.
Retired columns alone need no confirmation, or subscribers without any column of their own would stop; their values stay with the keys.
One more case remains: a `USING` that keeps a column's type and maps the table onto exactly its former rows looks like any other rewrite.

### Objects in the way of a conversion

| Option | Result |
|---|---|
| Drop every constraint and index of the column first | Rejected: it rebuilds indexes that `varchar` to `text` would keep. |
| Drop whatever is in the way | Rejected: it may be the subscriber's own. |
| After a refusal, drop those that the publisher has dropped or created again, and restore what fits | Chosen. Definitions now list all non-unique indexes by name. |

The extended generator then stopped at an index that an earlier transaction had dropped. Such an index is now recorded as retired.
A first version found it by name alone, which let a publisher's user retire a local table.
The savepoint around a conversion gave its rows a later XID than the transaction's, and they counted as local writes once a copy had retired the table.

`TRUNCATE ... CASCADE` would also have emptied the subscriber's own tables. The statement is instead repeated with the complete parents, and then as `DELETE`.

### Other findings

The cases were modeled on Rails, Django, pg_partman and pg_repack, with subscribers from `pg_dump`; `restored_subscribers.txt` keeps them.

| Finding | Change |
|---|---|
| An object that could not be created again was only logged, and stayed missing after `ROLLBACK PREPARED`. | A stop, and a task that restores it. |
| A view that was created again gained default privileges. A replacing table and a new partition lacked row security. | A `REVOKE`, a stop, and inheritance of the setting. |
| A new parent exposed the rows that a partition's policies hide. Inherited row security then stopped every rotation of partitions. | A created parent gets row security, and any other stops. A policy without an effect marks the inherited setting. |
| Equal rows lost their local values to each other when one transaction dropped the key and rewrote the table. | Stop. |
| A new partition took its parent's generation expression instead of its own. | Stop. With other column numbers, only the structure and constants are compared. |
| A dump has the publication, so a keyless table refused the `DELETE` of a rewrite. | `REPLICA IDENTITY FULL` for that statement. |
| Rows that left a default partition were sought within its new bound. | The earlier bound is used. |
| The retired log table of a repack had the row type of a live table, and prevented its rewrite. A retired column of that table stopped the log's first row. | Such a column becomes `text`. |
| A table that awaited a copy got a bound that its outdated rows violated. | The stream is held for the copy. |
| `DROP EXPRESSION`, and an identity column that became `numeric`, stopped. | Both follow. |

These still stop: rows that violate a constraint or a partition bound that their transaction removes and restores; a domain constraint that was
dropped while no published column had the domain; a `CHECK` whose operator changes together with a
conversion; and an added column whose default exceeds 500 bytes,
on a keyless table that the subscriber publishes.

## What the reviews left silent

Both reviews assumed that WAL does not name the columns of a rewrite. It does: `ALTER COLUMN TYPE` updates the `pg_attribute` tuple even if
no byte changes, and the mirror had discarded such updates. `testdata/local_values.txt` has the cases.

| Rule for a converted column | Result |
|---|---|
| Its type differs | The former rule. It misses `ALTER number TYPE int USING 3 - number`. |
| Its tuple was updated | Rejected: `SET DEFAULT` or `GRANT` beside a wider key would need a confirmation. |
| Its tuple was updated with the same bytes | Rejected: the statement also resets the collation and the storage. |
| The update changed at most properties of the type | Chosen. `SET STORAGE`, `SET COMPRESSION` and statements without an effect count too, which costs a confirmation. |

| Finding | Change |
|---|---|
| `SET UNLOGGED` and `SET LOGGED` in one transaction keep the index OID, which was taken for proof of unchanged keys. | The change lists such tables. Their rows must agree in all columns and differ in more than their keys; otherwise an operator confirms them. |
| An unlogged partition below a root counted as dropped. | Stop if its rows have subscriber-only values. |
| The stop for unpaired rows recorded the confirmation, whatever the operator did next. | It counts only once the subscriber's table has other files. |
| A detached partition was copied if it had another name, and was created without subscriber-only columns if the root was not partitioned. | It is moved, and gets those columns. Only stopping was tried first, and failed the scenario of a partition that loses its key when it is archived. |
| Every constraint and index of a converted column has a new OID, so the subscriber's own definition under the same name was dropped with a warning. | Stop if the publisher's has kept its name, columns and constants. That alone stopped an exclusion that went from `tsrange` to `tstzrange`, so a definition with the checksum of the publisher's replaced one still follows. |
| Rows violated a bound that their transaction removed and restored (`--hierarchies`, seeds 20074 and 24042). | The partition is detached for the transaction, unless a privilege or a foreign key prevents it, or it would lose its parent's replica triggers. |
| A column that repair SQL had added and later retired counted as subscriber-only (`--columns`, seed 22136). The first guess, an uncommitted column, was wrong. | Its retirement is recorded together with its successor. |

Rows that exchange all of their published values while the table is unlogged remain undetected. Stopping for that would stop every
`SET LOGGED` of a table with subscriber-only values.
