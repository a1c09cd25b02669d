# DDL that a resync had skipped stopped the subscription without a remedy

**Found by** a review of the limits of `resync`, by a model.

**Symptom.** After a skipped `ADD ATTRIBUTE`, the copy stopped without repair SQL. After a skipped removal of a primary key, a valid row was a conflict whose remedy was to repair the row.

**Cause.** Only a new column added the missing fields of its type. Nothing compared the keys.

**Fix.** A table that is resynchronized or enters the slice adds the last fields that its owned types lack. A `resync` marks each primary key
that the publisher's table lacks, and a conflict with such a key has repair SQL that replaces it by a non-unique index.

**Rejected.** Dropping that key automatically. The subscriber's owner may have added it to a table without one, and no record tells the two apart.

**Faults of the first fix.** An independent test of columns, by a model, found two. The mark was a `regclass` of the index, which a restore loads before that index exists
(`restore_fails_at_record_of_local_key`); the new table `pgfanout.local_keys` names the table instead. And fields were also added beside a retired one, which cannot be told from
a renamed one (`copy_takes_renamed_attribute_for_retired_one`); that case stopped again (`corrections/copy_stops_at_attribute_after_retired_one`) until the record below.

**Test.** `testbed/compat/testdata/missed_definitions.txt`.

**Cost.** A `resync` reads the definitions of its tables once more.

**Wrong guess.** A skipped `RENAME VALUE` was thought to break a later `ADD VALUE`. The copy adds the new label beside the former one. Only the reuse of the former name
stops, and its repair SQL works, as a scenario shows.

## A label's name was reused before the resync

**Symptom.** If the `resync` skipped both the rename and the reuse, the label kept its former position, and `ORDER BY` silently differed from the publisher's.

**Fix.** A type that lacks a label, but has a later one in another position, now gets the same stop. A type that has all earlier labels may have an order of its own, and continues.

**Rejected.** Following the rename. Staged rows can have the subscriber's enum, so a rename inside the copy could change them.

**Failed attempt** for a type that the applier has not created (`resync_keeps_position_of_reused_label`). The first fix included those, and stopped a type with an order of its own after
a plain rename. It also ignored a rename in the same entry (`returning_table_blocks_label_rename`, by the same test). `verify --schema` reports the order.

## The publisher's last definition is recorded

**Cause** of both remaining cases. Without the earlier definition, a missed change cannot be told from the subscriber's own.

**Fix.** `pgfanout.source_types` has the labels and fields at the last copy or schema change. An enum that agreed with its record, and now has another order, stops;
that includes an exchange of names, and an enum inside an array. A composite type follows missed renames, and gets new fields beside those that the publisher has dropped.

A `resync` stages rows with the subscriber's types, so the repair SQL changes staged values. They are read again because the type then lacks a label; that test ignored nested enums, and no longer does.

**Regression.** An independent test of schema changes, by a model, found false stops for an enum that the publisher had created again (`definitions/resync_stops_at_recreated_enum`),
and for labels that both sides had added. Only the recorded labels of the same type are now compared, and a guess for an owner's type without a record was removed.

**Limit.** A type has no record until its first copy or schema change after the upgrade. An enum then stops only if it lacks an earlier label, and the applier has created it.
A field that was retired before the upgrade still stops a copy that has missed `ADD ATTRIBUTE`.

**Test.** Both scripts, and five scenarios in `missed_definitions.txt`. The one that expected the stop beside a retired field now deletes the record first.

**Cost.** A new table of the store, a row for each version of a type, and one more read of the catalog in a copy with user-defined types.

## Types without a record after the upgrade

**Fix.** The first session of an upgraded or adopted subscriber records the publisher's types at its position. A field that only the subscriber has is then a retired one.
If a `resync` precedes that session, or the table is outside the slice or awaits a copy, an enum with another order stops the copy. The message has both remedies:
the rename, and a statement that confirms the subscriber's own order. The earlier attempt at that stop lacked the second.

In those cases a retired field stopped a copy that had missed `ADD ATTRIBUTE`, because a renamed field looks the same. The script passes since b8dde681, which added repair SQL for missing fields
(`copy_stops_at_attribute_after_retired_one`, variant `immediate`).

**Test.** The variants `upgrade` of both scripts, `immediate` of `resync_keeps_position_of_reused_label`, and `upgrade/resync_confirms_own_label_order`.

**Cost.** One such stop for an enum with an order of its own.
