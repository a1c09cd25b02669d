# An index function on the publisher blocks a copy (open)

**Found by** an independent test of ordinary owners, by a model (`owners/publisher_index_function_blocks_copy`).

**Symptom.** On PostgreSQL 15, a copy is blocked with "function unaccent(text) does not exist" if an index calls an SQL function that names another without its schema. 0.3.0 does the same.

**Cause.** Planning the copy's query inlines the function, and the connection has only `pg_catalog` in its `search_path`.

**Fix.** None was tried. Qualifying the call avoids it.

**Test.** The script, which fails.
