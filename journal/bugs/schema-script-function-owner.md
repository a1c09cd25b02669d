# The script of `verify --schema` gave an ordinary role's function to a superuser

**Found by** an independent test of privileges and secrets, by a model (`guards/schema_script_makes_definer_function_superuser`).

**Symptom.** Any role could run a copied SECURITY DEFINER function as the superuser. A copied CHECK function ran as the superuser
in the script and in the applier.

**Cause.** `pg_get_functiondef` has neither the owner nor the privileges, and a created table belongs to the applier's role.

**Fix.** One transaction creates the function and sets both. A superuser's table that gets an ordinary role's function passes to
its owner on the publisher. A CHECK that calls a function is added as NOT VALID, and a generated column is computed while its
functions are SECURITY DEFINER.

**Rejected.** SET ROLE around the statements: the function could reset it.

**Test.** `testbed/compat/testdata/schema_script.txt`.

**Cost.** The script's role must be able to become the function's owner. Such CHECK constraints are NOT VALID.
