# A change of a type altered the values of other columns

**Found by.** An independent test of schema changes, by a model (`schema/shared_enum_renamed_by_each_subscription`,
`clients/label_rename_changes_columns_of_other_type`, `guards/dropped_attribute_erases_local_table_values`).

**Symptom.** A renamed label changed the rows of another subscription, or of a column that has another type on the publisher. A dropped field vanished
from a local table.

**Cause.** Owning a type permitted every change, whatever else used it.

**Fix.** Such a change stops, and names those subscriptions or columns.

**Test.** `TestALabelOfASharedTypeIsRenamedByTheOperator`, and two scenarios of `shared_definitions.txt`.

**Cost.** An operator renames the labels of a type that several subscriptions write.

**Faults of the first fix.** An independent test of it, by a model (`commands/label_rename_blocks_after_narrowed_column_list`), found these. A
column that had left a column list stopped every rename. Its departure is now recorded, which a scenario of `shared_definitions.txt` shows.

A table that was dropped under release 0.2.0 stopped a rename too (`TestPartitionsGetTheirParentAfterUpgrade`), so only the slice's tables count.
A renamed field now stops like a label (`commands/shared_attribute_rename_blocks_other_subscription`, `TestAFieldOfASharedTypeIsRenamedByTheOperator`).

**A converted column.** `followups/label_rename_changes_converted_column`, found by a model's independent test: `ListTypeUsers` omitted each column that the applier had created,
even if an operator had converted it to the type. Each change of a table now records which enum types the publisher's columns contain, and only that record exempts a column.
Two scenarios of `type_users.txt` show that. Removing the exemption without a record was rejected: a prepared rename does not list a table that was created after its PREPARE.

The first version stopped at a table that 0.2.0 had created and not retired (`TestPartitionsGetTheirParentAfterUpgrade`). The migration now exempts the columns that an earlier release has
created, if they have a user-defined type at the upgrade. One that an operator has converted before then stays exempt until its table changes.
