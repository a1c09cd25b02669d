# The strict search_path changed operators and broke index functions

**Found by** an independent test of ordinary owners, by a model (`owners/conversion_changes_operator_of_check`, `owners/index_function_blocks_queries`, `owners/minimal_role_stops_at_partial_index`).

**Symptom.** A type change made a CHECK with IS NOT DISTINCT FROM on citext case-sensitive. On PostgreSQL 15, TRUNCATE failed for an index whose function has an unqualified call. A partial index on a table without an executor caused a false stop.

**Cause.** The text of IS DISTINCT FROM, NULLIF and CASE cannot qualify its operator, and the server parses it again. TRUNCATE ran outside the executor, with the strict `search_path`. `query_as_owner` refused every table with an index expression.

**Fix.** Such an operator gives the table's statements the user's `search_path`, as a function does, and so do TRUNCATE and the re-creation of a view or another dropped object that has such a construct (`followups/restored_view_changes_operator`, whose script is its test). `query_as_owner` refuses only functions that are neither built in nor written in C.

**Test.** The scenarios "IS NOT DISTINCT FROM keeps the operator of an extension" and "TRUNCATE rebuilds an index whose function depends on the search_path".

**Cost.** The changes of a table with such an operator are not merged.
