# Other roles could provide or write the schema pgfanout

**Found by** independent tests of the guards and of the commands, by models (`guards/foreign_pgfanout_schema_runs_triggers`, `guards/stored_statement_runs_as_applier`, `tools/uninstall_drops_user_functions`).

**Symptom.** An ordinary role created the schema first and added triggers to its tables; one with `pg_write_all_data` stored SQL that the applier ran. `uninstall` dropped a user's functions in the schema.

**Cause.** Everything in a schema of that name counted as its own.

**Fix.** The schema's owner must have the connection's privileges, `REPLICATION`, or `SET` on `session_replication_role`. A migration revokes other roles' write privileges, and a statement trigger on each table of a subscriber refuses them. Row security was rejected because it fails `pg_dump` for a role with `pg_read_all_data`. `uninstall` drops functions by their names.

**Test.** "an ordinary role neither provides nor writes the store" in `testbed/compat/testdata/privileges.txt`.

**Cost.** A role that calls `pgfanout.accept_table` must be a member of the applier's.
