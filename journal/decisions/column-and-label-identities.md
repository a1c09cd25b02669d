# Identities of columns and enum labels

## Problem

A copy and a row change select a column or label by its name. A view selects it by its attnum or OID. If the two part, the rows are right, `verify` passes, and the view is wrong.
Release 0.4.0 recorded attnums, discarded them after a dump and restore, recorded no label, and deleted all column records for another publisher. Nine scripts showed the results, in 14 failing runs:
views that read another column or label, a subscriber-only column that a `resync` overwrote or a rename altered, and a root with a second column. Each earlier fix had guessed the renames from names, positions or OID order,
and one of those guesses printed repair SQL that exchanged unrelated columns.

## Options

| Option | Result |
|---|---|
| A type whose output is the column's name, as `regclass` is for a table | PostgreSQL has none. |
| An object that depends on the column (view, statistics, grant), which a dump writes with the present name | Not built. It needs a privilege on the user's table, and a view blocks `DROP COLUMN`. |
| Store the name, and match it when the first applier starts | This is what 0.4.0 did with the publisher's names. A migration between the restore and that start defeats it. |
| Store the name, and compute the number in a generated column | Chosen. A dump omits generated values, so the load of the row binds it. An earlier prototype had tested this in psql on 15 and 18 with plain, `--inserts`, parallel and data-only restores and `pg_upgrade`. The scenarios repeat each of those. |
| Put that generated column into new record tables, one row for each column | Rejected by reading. Four tables hold attnums, twelve files read them, and prepared transactions of 0.4.0 still insert into the old tables after the upgrade. |
| One row for each table, with all names by attnum, through which the four tables are translated once | Chosen. No reader changes, the migration alters no locked table, and the whole list can be verified. |

## Decision

**Columns.** `pgfanout.column_names` maps the attnums of a table to names. `find_attnums` binds a row only if the restored table starts with exactly those names in that order, so an outdated row binds nothing.
`rebind_restored_columns` then translates the records of replicated, created and retired columns. A table that does not bind is *unbound*, and is matched by name as in 0.4.0.

**Labels.** `pgfanout.label_records` has a row for each of the publisher's labels, bound in the same way. The statements that follow labels still work by name. The records only decide whether a label that an object uses would be left behind,
and give the repair SQL. A label gets a record when it is copied, added or renamed. A label of an earlier release has none until then, and its stop has no repair SQL, because an operator may already have renamed it and reused its name.

**A resync** reads which columns have a record in the table or its partition tree, for any table of the publisher. Any other column is the subscriber's own. `ReplacePublisher` keeps that fact and the former order of the columns until the copy ends.

**An attached table** gets its final column names in the `Members` of its root's change. The plan was to put them into the table's departure, but such a table does not depart: its rows stay in the slice under the root's name.

This replaced `requireNoRestoredExchange`, `requireNoRestoredRename`, `hasPredecessorRecords`, and `ListMissedRenames` with its rule for OID wraparound. The matching by name stays, because `adopt` and old dumps need it.

## What failed

- The first version recorded the names only in the monitor, with a pause of 50 times the query's duration. Two tests that kill the applier after `ADD COLUMN` lost their records. An entry now inserts the names in its own transaction,
  and the monitor only follows local DDL.
- With the check for subscriber-only columns first, a shifted record of 0.3.0 made a replicated column look like one, and the repair SQL would have renamed it. The check of the records now comes first.
- The translation took 7.6 s for 3,000 tables, because a correlated subquery scanned all records for each. With joins it took 0.4 s (one run each, on a busy machine).
- A dump of 0.4.0 has no names, so an exchange on both servers was still repeated below a view. The order of its unbound attnums survives a restore, and now yields the same stop as an outdated row of names.
- A label's stop in the stream had no repair SQL, because the columns of the changed table itself counted as other users of the type.

## What cannot be proved

| Case | Why | Behavior |
|---|---|---|
| The publisher is restored, and has renamed columns | `RENAME a TO b` and `DROP a, ADD b` leave the same dump if `a` is last. | `ListUnprovenColumns` returns the names that only a rename or a replacement can explain. The subscription stops if an object reads one. |
| The subscriber's columns change between the applier's stop and the dump | An exchange of the last two names and a replacement of the first of them leave the same dump. | The table is unbound. If it still has all names, a later rename of a column that an object reads stops. |
| Release 0.3.0 or earlier wrote the records | A data-only restore into a table with the same OID leaves no trace. | The records are verified against the baseline. Until then, DDL or a `resync` stops if a published name has a lower attnum than its record. |

## Independent test

A model that had not written the mechanism tested it on running processes.

These ran without a stop or a wrong view: upgrades from 0.1.0 to 0.4.0 on PostgreSQL 15, followed by renames, a dump and restore and a `resync` (for 0.3.0 and 0.4.0 also from their own dumps);
two subscriptions in one restored database on 19; a built-in subscription of all tables of the subscriber on 19; an applier's role without superuser; label renames in prepared transactions and before an automatic copy;
and a restored publisher with inheritance, partitions and column lists. With 10,000 tables of ten columns, `record_column_names` took about 0.2 s when nothing had changed, `add_column_names` 2 ms, and the rebinding 1.5 s
(single runs on a busy machine, with records that SQL had inserted).

| Finding | Change |
|---|---|
| A trigger function with `jsonb_build_object('new', NEW)` stopped a `resync` that skipped the rename of a label `new`. Release 0.4.0 did not stop. | The applier runs the repair SQL itself if the records prove the rename and the stream would have followed it. A false match then only selects a rename in place of an addition. A narrower text match would have been another guess. |
| Two consecutive renames of one label stopped if the subscriber had made both first. The repair SQL undid the second. | The applier follows both. Under `"none"` it skips an intermediate name that the subscriber lacks. |
| A restore of the publisher in its own cluster kept the system identifier, so neither the order of the columns nor the labels were checked. A view read another column. | A `resync` checks both if no table has kept its OID. |
| `ListUnprovenColumns` missed `DROP amount; RENAME amount_new TO amount` on a restored publisher, so it did not err only towards a stop. | Each name that is no longer published counts. The first version then stopped at a column that had left the column list earlier, so that is now recorded for every type. |
| The rule ignored all published columns of an inheritance child, and so an exchange of its own columns. | The order of its own columns is compared. |
| A restored publisher had renamed a label and added its former name elsewhere. The view kept the former label. | Labels whose order has changed count as renamed. |
| An adopted subscriber had exchanged two column names before the publisher did. The applier exchanged them again below a view. | `MarkerAdopted` makes that exchange stop. The column order is no evidence there, because a built-in subscription permits any. |
| `returning_leaf_stops_after_rename_in_root` passes since ae98012c, which saves retired values in place of the stop (it fails at the parent commit). The rename was still not followed, and a view then read NULL. | `checkTreeColumns` stops if an object reads the column. |

The order rule is still no proof. A restored publisher that has dropped a column, given its name to the last one and added that one's name again has the same dump as before.
That follows from the code, and was not run.
The rule stops needlessly at a restored child whose unpublished parent got a column after it.

## Exchange between a root and its leaves

`exchange_without_comparable_order_misdirects_view` showed this bug. A root `(id, first, second)` leaves the slice, and its leaf later enters as `(id, second, first)`. Two histories lead there:

1. The leaf had the root's order, and the publisher exchanged the two names. The subscriber must exchange them too.
2. The leaf was attached with an order of its own, and nothing was renamed. The subscriber must keep its names.

The records and the departure have only the attnums of the root, and the entering change had only those of the leaf. An `UPDATE` in the gap can also make the rows equal.
The applier therefore could not distinguish the histories. The scenario "leaf with its own column order replaces its root after a gap without a stop" runs the second.

| Option (by reading; only the last was built) | Result |
|---|---|
| Follow the rename if the orders differ | The view reads the other column in the second history. |
| Stop if the orders differ and an object reads a moved column | The second history stops, although it is ordinary use. An exchange that gives a leaf its root's former order still goes unnoticed. |
| Compare with the order of the subscriber's leaf | That order is no evidence, because the subscriber can have created the leaf with any order. |
| Send the present attnums of the ancestors' columns with an entering leaf, and those of the leaves with an entering root | This is a proof while the departed table is in the same tree: PostgreSQL renames a column in the whole tree, so the departed table's attnums yield the renames. |

The last option is `TableChange.Relatives`. It has only OIDs and the attnums of published columns. It is encoded only in a change with `After`, because subscribers store departures in the same encoding.
`readRelativeChange` compares it with the records of a retired ancestor or partition, and passes the renames to `followMissedColumns` if a column has taken the name of another. `checkTreeColumns` still handles the other renames.
The script failed before the change and passes with it. A scenario exchanges the names in both directions, with a leaf that has its own column order.

The first version left three cases open. `testbed/compat/testdata/relative_columns.txt` has them, and five of its scenarios ended as `streaming` without a stop before the change.

| Case | Behavior |
|---|---|
| A `resync` skips the switch | The definitions of a copy have `Relatives` too. A proven exchange stops with its renames as repair SQL if an object reads one of the columns. Otherwise the copy gives each name its values. |
| `schema_changes` is `"none"` | The same stop. It also applies to a table that returns under its own name, whose exchange had gone unnoticed too. |
| No table with records is still in the publisher's tree | There is no proof: the two histories above leave the same records and the same entering table. The subscription stops if an object reads the entering table or its partitions, until the operator confirms the names. |

Readers of a former ancestor do not count in the last case, so a `resync` that skips the detachment of a partition does not stop at a view of the root. In the stream, a detached leaf already
gave its name to a new table, and stopped at any reader. Recording the attnums of all relatives would avoid the last stop, but needs a record for each column of each partition at every attachment. It was not built.
