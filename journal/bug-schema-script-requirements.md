# The script of `verify --schema` lacked objects that its statements need

**Found by** an independent test of the operator's commands, by a model.

**Symptom.** It failed at a function that calls another (`operator/schema_script_is_not_runnable`).

**Cause.** It followed one level of `pg_depend`, to functions and extensions.

**Fix.** Partial: it follows the dependencies of functions. A text search configuration, and the sequence of a domain's default,
are still missing; the script now shows the first.

**Test.** `testbed/compat/testdata/schema_script.txt`.

**Cost.** None.
