# `--create-tables` hid a rename in the backlog

**Found by** an independent test of the operator's commands, by a model (`operator/create_tables_hides_pending_rename`).

**Symptom.** A restart created an empty table under the new name and copied it. The former table kept the views and the
subscriber's own columns, and went stale.

**Cause.** An absent name counted as an absent table, although the plan has the publisher's present names and the subscriber those
of its position.

**Fix.** A table whose publisher OID is bound to an existing one is never created. Once there is a position, the flag creates only
extensions and requests copies, so the applier creates tables and types in stream order.

**Test.** `TestCreateTablesLeavesTheBacklogsRenamesToTheApplier`.

**Cost.** None.
