# Generated columns kept an outdated expression or name

**Found by.** An independent test of schema changes, by a model (`known/set_expression_is_ignored_by_copy`,
`known/set_expression_is_ignored_without_schema_changes`, `schema/exchanged_generated_columns_keep_names`).

**Symptom.** The subscriber kept computing the former values after `SET EXPRESSION` outside the slice, before a `resync` or with `schema_changes =
"none"`, and after two columns exchanged their names.

**Cause.** Only a change with both versions was checked, and a rename to a name in use was omitted.

**Fix.** The subscriber records the digest of each expression, and a copy compares it. Chains of renames follow in order, and an exchange stops for a
confirmation.

**Test.** Three scenarios of `shared_definitions.txt`.

**Cost.** A new table, `pgfanout.generated_expressions`. A table has no record until its next copy or schema change, or [until it leaves the slice](missing-records-of-earlier-releases.md).
