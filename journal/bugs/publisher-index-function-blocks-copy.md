# An index function on the publisher blocked a copy

**Found by** an independent test of ordinary owners, by a model (`owners/publisher_index_function_blocks_copy`).

**Symptom.** On PostgreSQL 15, a copy was blocked with "function unaccent(text) does not exist" if an index calls an SQL function that names another without its schema.

**Cause.** Planning the copy's query inlines the function, and the connection has only `pg_catalog` in its `search_path`.

**Fix.** After such an error, `publisher.Confinement` repeats the query with the schemas in which no role below the executing one owns or can create code.
A query that runs as the table's owner also gets `public`. If that does not resolve the name, the error has the remedy.

**Rejected.** The role's default `search_path`: whoever may create objects in `public` could then run code as a superuser, and it lacks a schema that only the
application's role has in its path. No setting keeps the planner from loading index expressions.

**Test.** `TestIndexFunctionWithUnqualifiedName`, which also runs the remedy.

**Cost.** One failed statement for each range of such a table.
