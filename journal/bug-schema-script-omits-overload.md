# The schema script omits an overload of a built-in name (open)

**Found by** an independent test of the fixes for commands, by a model.

**Symptom.** A default's function called `round(float8, int)` of a schema in the database's `search_path`. `verify --schema` reported no difference, and the default failed on the subscriber.

**Cause.** `listLikelyNamespaces` has the schemas of the function and its table, and `public`, but not the database's `search_path`.

**Not fixed; no fix was tried.** It has no cost so far.

**Test.** `ranges/schema_script_omits_overload_in_search_path`, which is expected to fail.
