# The schema script omitted a function that another one calls

**Found by** a review of the commands, by a model, and then reproduced.

**Symptom.** `promote` printed "ready for writes", and the first INSERT failed because a function did not exist.

**Cause.** `pg_depend` has nothing for the names in a quoted function body.

**Fix.** The comparison searches the body of each required function for calls, at any depth. It requires those functions or their extensions, their sequences,
and `USAGE` on their schemas, also if the subscriber already has the caller.

**Rejected.** Creating every function of the publisher, which would expose those outside the slice.

**Test.** `commands/promote_omits_sequence_of_function.sh` with the variant `nested`, and `the script creates what the body of a function calls` in `testbed/compat/testdata/schema_script.txt`.

**Cost.** Every overload of a name counts, and so does a call in a string. Computed names, and the tables, types and operators of a body, remain unknown.

**Faults of the first fix,** found by an independent test, by a model. The script failed at a procedure, and at a missing type in the signature of any overload
(`commands/schema_script_fails_at_called_routine.sh`, `commands/schema_script_fails_at_uncalled_overload.sh`). It now creates the enums, domains and composite types of a signature, omits an overload
for any other missing type, and reports without SQL a function that it cannot create.
Building an index also reset the `search_path` of a callee that the subscriber had (`commands/schema_script_alters_subscriber_function.sh`), and preceded the grant on a callee's schema
(`commands/schema_script_builds_index_before_schema_grant.sh`). The script now alters only the callees that it creates, and grants first.
