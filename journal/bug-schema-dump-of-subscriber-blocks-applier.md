# `schema_dump_of_subscriber_blocks_applier` (open)

**Found by:** An independent test of operating procedures, by a model.

**Trigger:** a subscriber's database is rebuilt from its own pg_dump --schema-only, which has the empty tables of the schema pgfanout. A further subscriber is created in the same way. CONTROL=1 excludes that schema from the dump.

**Symptom:** check passes. resync and the applier fail permanently: 002_copies.sql: relation "copy_snapshots" already exists.

**Cause:** base/migration takes an empty subscriber_migrations for a schema of the first release, and repeats the later migrations.

**Fix:** None yet.

**Test:** `testbed/bugs/procedures/schema_dump_of_subscriber_blocks_applier.sh`, which is expected to fail.
