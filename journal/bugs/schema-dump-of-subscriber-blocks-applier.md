# A subscriber from another's schema-only dump never started

**Found by** an independent test of the operator's procedures, by a model (`schema_dump_of_subscriber_blocks_applier`).

**Symptom.** `resync` and the applier failed permanently: `relation "copy_snapshots" already exists`.

**Cause.** The dump has the tables of the schema `pgfanout` but not the rows of its history, so the migrations ran again.

**Fix.** With an empty history, an existing table proves the migrations with its number and all earlier ones. They are only recorded.

**Rejected.** Dropping and creating the empty tables: it loses grants, and fails at a user's view.

**Test.** `TestSubscriberFromSchemaOnlyDump`, with the dump of each release.

**Cost.** A release's last migration number must create a table. An optional index that was pending in the dump stays absent, and empty staging tables of the dump remain.
