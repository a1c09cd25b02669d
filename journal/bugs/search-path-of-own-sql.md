# An overloaded operator ran as the applier's role

**Found by** an independent test of the guards, by a model (`guards/overloaded_operator_runs_as_applier`).

**Symptom.** The owner of the database defined `public.< (oid, integer)`, which the applier's catalog queries then called as a superuser.

**Cause.** Connections kept the database's `search_path` after `pg_catalog`, where an exact match wins over a built-in operator that needs a cast.

**Fix.** Every connection has `search_path = pg_catalog, pg_temp`. Only the statements on a table with the subscriber's own functions get the usual path, and those qualify each operator and function that lacks an exact match.

**Test.** "the applier's SQL ignores an overloaded operator, and triggers keep their search_path" in `testbed/compat/testdata/privileges.txt`.

**Cost.** Names in messages have their schemas. Each statement on a table with functions needs two more, unless it is confined.
