# The schema script overtook the DDL of a stopped subscription

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** The script added a `NOT NULL` that the backlog violated, so the subscription stopped again. It also created an enum or a parent whose rename was pending.

**Cause.** The command awaits no stopped or copying subscription, and compared only the names of published tables and columns with those at its position.

**Fix.** It also compares the names of parents, types and labels. For such a subscription it refuses a constraint, unique index, column type or partition bound that a table
did not have at the position, or at its creation in the backlog. The script still creates what the backlog satisfies.

**Rejected.** Printing the constraints as comments: `ATTACH PARTITION`, identity columns and foreign keys depend on them.

**Test.** `commands/schema_script_precedes_pending_ddl.sh` with the variant `stopped`, and `testbed/compat/testdata/schema_script_backlog.txt`.

**Cost.** With `schema_changes = "none"`, such DDL needs the repair SQL of `status` instead of the script. The command reads the backlog up to the creation of the newest table.

**Faults of the first fix,** found by an independent test, by a model. `REINDEX CONCURRENTLY` caused a refusal, because indexes were paired by OID
(`commands/schema_script_is_refused_after_reindex.sh`). New columns and new partitions were not examined (`commands/schema_script_precedes_ddl_of_new_object.sh`). The command now also refuses a pending
column that the applier would add, a generated one, and a partition that may take the range of another.
