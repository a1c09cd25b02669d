# The schema script overtook the subscriber's backlog

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** It added the new name of a column whose rename was pending, so local views kept reading the former column. A `NOT NULL` stopped the backlog.

**Cause.** `verify --schema` waited at most 3 s, and ignored the result.

**Fix.** It prints differences only after a streaming subscription has caught up, or if a disconnected one has no pending change. It never prints them while a table or column has another name at the subscriber's position.

**Rejected.** Refusing every subscriber with a backlog, because a stopped one may need the script to resume.

**Test.** `commands/schema_script_precedes_pending_ddl.sh`.

**Cost.** The command waits for up to `--timeout`, and needs a relay once the subscriber has a position.
