# The rows of a detached partition changed on their way

**Found by.** An independent test of schema changes, by a model (`schema/detached_rows_rounded_by_narrower_column`,
`clients/detached_partition_gets_rows_of_namesake`, `schema/moved_partition_loses_local_values`).

**Symptom.** They were rounded by a narrower column, were those of another partition with the same name, or lost their subscriber-only values in
another root.

**Cause.** The move had no type check and found its removal by name. The check for subscriber-only values knew only a partition that is copied by
itself.

**Fix.** The move checks the types and uses the OID, and a partition that joins a copied root counts as copied.

**Test.** The first three scenarios of `shared_definitions.txt`.

**Cost.** None.
