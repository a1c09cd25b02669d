# The strict search_path and the confinement broke copies and attachments

**Found by** an independent test of table owners, by a model, before a release.

**Symptom.** A first copy changed the `citext` operator in an index predicate, or failed in a domain's function. An attached partition computed a
generated column with the operator of `text`. With a role that cannot become the owner, any partial index stopped a returning table.

**Cause.** Printed expressions cannot qualify the operator of `CASE`, `NULLIF` or `IS DISTINCT FROM`, and `COPY` into a staging table bypassed the
table's code context. `has_matching_rows` took every index expression for code.

**Fix.** An index with a user-defined operator is not rebuilt. The statements that align a partition, and writes to a staging table with code, have
the role's `search_path`. Only a function that is not written in C needs an executor.

**Test.** Scenarios in `testbed/compat/testdata/confined_reads.txt`, and a script for the index.

**Cost.** None.

**Later case.** A further independent test, by a model, found that `ATTACH PARTITION` casts its bound to the key's domain, and so stopped at each new
partition. It now has the parent's code context if the key has a domain or an expression.

**Scripts** of the later independent tests, by models: `followups/domain_of_partition_key_blocks_new_partition`,
`owners/attached_partition_generates_wrong_values`, `owners/copy_changes_operator_of_index`, `owners/domain_function_blocks_copy`.
