# A resync kept the OIDs of the former publisher

**Found by** an independent test of the operator's commands, by a model (`operator/resync_keeps_type_oids_of_former_publisher`).

**Symptom.** After a dump and restore of the publisher, two enums had exchanged their OIDs. A later `RENAME VALUE` changed the label of the wrong
type.

**Cause.** The records did not say to which cluster their OIDs refer, and a recorded OID takes precedence over a name.

**Fix.** `resync` stores the system identifier of the deleted position in `pgfanout.publishers`. A copy from any other cluster discards the recorded
OIDs of tables, columns and types, which are then matched by name.

**Test.** A scenario in `testbed/compat/testdata/table_identity.txt` with such records, and the script with a second cluster.

**Cost.** A new table in the store.

**Regression.** An independent test of the fix, by a model, found that it also updated the records of retired tables. Their new `xmin` hid the rows that the
subscriber had written, and their columns became subscriber-only. Those records now stay unchanged.

The same test showed that a restored publisher assigns OIDs again under its old system identifier. A `resync` therefore also unbinds each type whose
columns have a type of the same name, but of another OID, on the publisher.

**Scripts** of the later independent tests, by models: `staging/new_publisher_lets_copy_delete_local_rows`,
`staging/new_publisher_lets_namesake_empty_retired_table`, `staging/restored_publisher_keeps_type_oids`.
