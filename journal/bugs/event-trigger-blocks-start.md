# An event trigger kept the applier from starting

**Found by** an independent test of ordinary owners, by a model (`owners/event_trigger_blocks_start`).

**Symptom.** With an event trigger whose function names a table without its schema, the migration of the schema pgfanout failed.

**Cause.** The new strict `search_path` also applied to the event triggers that pgfanout's own DDL fires. On the publisher, 0.3.0 had the same fault.

**Fix.** Migrations, `uninstall` and all connections of an applier use `session_replication_role = replica`, as its writers already did, if the role may set it.

**Test.** The scenario "an event trigger that depends on the search_path does not prevent replication".

**Cost.** Ordinary event triggers do not see pgfanout's DDL. A role without that privilege still fires them, with the strict `search_path`.
