# A restore or an adoption left no usable column records

**Found by** an independent test of tools, by a model.

**Symptom.** After `adopt` or a dump and restore, `SET UNLOGGED` and `SET LOGGED` erased subscriber-only values. A restore also ended a stop at a
replaced column.

**Cause.** Both decisions depended on `pgfanout.replicated_columns`, which `adopt` does not write and a restore invalidates.

**Fix.** The OID in the retirement record also identifies the same table. The stop at a replaced column stores a mark that stays valid after a
restore.

**Test.** Scenarios in `testbed/compat/testdata/local_rows.txt`.

**Cost.** None.

**Scripts** of the later independent tests, by models: `tools/set_logged_erases_local_values_after_adopt`.
