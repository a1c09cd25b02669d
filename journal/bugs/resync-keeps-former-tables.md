# A resync kept the records and links of the former slice

**Found by** four independent tests, by models (`copies/resync_does_not_retire_table`, `operator/resync_lets_copy_delete_local_rows`,
`copies/resync_duplicates_rows_of_former_children`, `schema/resync_duplicates_rows_of_inheritance_parent`, `leads/resync_omits_inheritance_link`).

**Symptom.** A table that left the slice through `resync` was not retired, so a later automatic copy deleted rows that the subscriber had written. An
inheritance parent that became a published root returned each row twice. A missed `INHERIT`, `NO INHERIT` or dropped child was never followed.

**Cause.** Only a schema change retired a table or changed its inheritance, and a copy of all tables replays none.

**Fix.** `tableBinder` compares the records with the copy. A `resync` retires each table that it lacks, and gives the copied tables the publisher's
links. Any copy of a partitioned table separates the subscription's inheritance children from it. A link between two tables that an operator has
provided stays if the publisher's parent has no children, because it is then most likely the subscriber's own.

**Test.** Scenarios in `testbed/compat/testdata/table_identity.txt`.

**Cost.** One query of all recorded tables for each copy.

**Scripts** of the later independent tests, by models: `clients/resync_keeps_rows_of_dropped_child`.
