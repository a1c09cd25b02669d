# `promote` succeeded beside an open transaction that added rows to the slice

**Found by:** An independent test of the operator's procedures, by a model: `promote_ignores_open_partition_load`.

**Symptom:** A transaction had loaded and attached a partition, or created a table in a published schema. It committed after `promote`, and its rows never arrived.

**Cause:** `promote` looked only for write locks on the committed tables of the slice.

**Fix:** Another session cannot see what uncommitted DDL does. `promote` therefore awaits each writer that holds a lock of DDL, and the change log then shows its effect.

**Rejected:** Adding the locks of `ATTACH PARTITION` and `CREATE TABLE`, which would miss `SET SCHEMA`, `SET LOGGED` and `ALTER PUBLICATION`.

**Test:** `TestPromoteRefusesOpenDDLThatExtendsTheSlice`.

**Cost:** `promote` also refuses if DDL outside the slice, even of a temporary table, stays uncommitted for all of `--timeout`.
