# The script of `verify --schema` lacked objects that its statements need

**Found by** an independent test of the operator's commands, by a model.

**Symptom.** It failed at a function that calls another (`operator/schema_script_is_not_runnable`).

**Cause.** It followed one level of `pg_depend`, to functions and extensions.

**Fix.** It follows the dependencies of functions, operators, text search configurations and dictionaries, also from the default and the
constraints of a domain, and creates the sequence of such a default. A first fix covered only functions.

**Test.** `testbed/compat/testdata/schema_script.txt`.

**Cost.** None.
