# Verify ran an owner's code with its own role

**Found by.** An independent test of privileges, by a model (`guards/verify_runs_publisher_overload`, `guards/verify_runs_subscriber_owner_function`).

**Symptom.** An index predicate of a table's owner, or an operator in a schema with an extension, ran as the superuser of `verify`.

**Cause.** The queries were planned with that role, and the `search_path` had the schemas of all extensions, for their equality operators.

**Fix.** Every query of a table is confined as a copy's is, on both servers. The `search_path` is `pg_catalog`, and a key's operator comes from its
operator class.

**Test.** The scenario of `command_privileges.txt`.

**Cost.** A confined query creates a temporary view and function, and has its keys as literals.

**Faults of the first fix.** An independent test of it, by a model (`commands/repair_exhausts_publisher_memory`), found these. One list of
literals for 100,000 pending changes took 880 MiB in a backend of the publisher. A query now has at most 20,000 such literals. The script remains the
test, because it measures that process.
