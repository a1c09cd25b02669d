# A table is attached without the column rename of its transaction

**Found by** an independent test of regressions, by a model.

**Symptom.** One transaction renamed a column of a published root and of a published table, and attached that table. For the key of an empty table, the subscription is blocked with
"multiple primary keys"; the same rename on the subscriber resumes it. For another column, the root silently gets a second one under the former name, with outdated values. Release 0.3.0 has both.

**Cause.** The table leaves the slice with its former column names, and `attachMember` aligns it with the root by name.

**Status.** Open.

**Test.** `testbed/bugs/partitions/renamed_key_blocks_attachment_of_empty_table.sh`.
