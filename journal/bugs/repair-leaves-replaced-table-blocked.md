# `repair` left a replaced table blocked

**Found by** an independent test of the runbook, by a model (`procedures/repair_leaves_restored_table_blocked`).

**Symptom.** After `pg_restore --clean` of one table, `repair` corrected its rows and exited with 0, but the subscription stayed `blocked`.

**Cause.** `ID.AcceptTable` accepted only a table whose OID was recorded, and the restored one has a new OID.

**Fix.** It also accepts a table that has the name of a replicated one, which `check_table_files` then records as the successor.

**Test.** "repair resumes at a table that was created again" in `testbed/compat/testdata/local_partitions.txt`.

**Cost.** None.
