# The schema script omits an overload of a built-in name

**Found by** an independent test of the fixes for commands, by a model.

**Symptom.** A default's function called `round(float8, int)` of a schema in the database's `search_path`. `verify --schema` reported no difference, and the default failed on the subscriber.

**Cause.** `listLikelyNamespaces` has the schemas of the function and its table, and `public`, but not the database's `search_path`.

**Fix.** The schemas in the `search_path` of the database and of the server's configuration files count as likely, for functions and for sequences that are named in a string.
For the name of a built-in function, so do those of every role. They do not for other names, since one role for each tenant would make all tenants' objects a difference.
A path that a session sets itself remains unknown, and that of the files is read only if the publisher's role may read `pg_file_settings`.

**Cost.** Two queries. The script may create an object that another one in the path hides.

**Test.** `ranges/schema_script_omits_overload_in_search_path`, with the variants `role` and `server`. No test covers the sequences.

**Regression.** An independent test of the commands, by a model, found that a match in the database's `search_path` prevented the fallback to all schemas, so the script omitted
a function in a role's path. A name is now resolved both with and without the database's path (`cutover/schema_script_omits_function_of_role_path`).
