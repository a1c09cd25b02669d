# `schema_script_validates_filtered_foreign_key` (open)

**Found by:** An independent test of operating procedures, by a model.

**Trigger:** a partitioned table references a table with a row filter, on PostgreSQL 17. CONTROL=1 uses PostgreSQL 18.

**Symptom:** it fails with a foreign key violation, so ON_ERROR_STOP omits the later statements, and promote needs --ignore-schema.

**Cause:** compareConstraints (cli/schemadiff/table.go) omits NOT VALID for a partitioned table before 18, whose leaves would accept it.

**Fix:** None yet.

**Test:** `testbed/bugs/procedures/schema_script_validates_filtered_foreign_key.sh`, which is expected to fail.
