# A rewrite deleted or converted kept rows

**Found by.** An independent test of schema changes, by a model (`schema/rewrite_deletes_kept_rows_after_rename`,
`schema/kept_partition_converted_without_using`).

**Symptom.** After a label or a column was renamed, a rewrite deleted the kept rows of a removed partition. A kept partition was converted without the
`USING` clause.

**Cause.** The condition for kept rows is SQL text with the former names. A conversion altered the whole hierarchy.

**Fix.** A rename replaces each affected condition by one for all rows. A conversion with a rewrite stops if it reaches a table with rows that the
message does not replace.

**Test.** The scenarios "rewrite keeps the rows of a removed partition whose label was renamed" and "conversion stops at a kept partition".

**Cost.** Such a conversion stops even without `USING`, which WAL does not show.

The same fix ends `tools/repair_deletes_kept_rows_after_rename`, which another independent test found.

**Faults of the first fix.** An independent test of it, by a model (`commands/verify_ignores_extra_rows_after_key_rename`,
`commands/upgraded_condition_lets_rewrite_delete_kept_rows`), found these. After a key was renamed, all extra rows counted as kept; the
condition now follows the rename, as a scenario of `rewrites.txt` shows. The outdated conditions of release 0.3.0 remained; a migration now widens
each that has an enum or a reused name, and the script remains its test.
