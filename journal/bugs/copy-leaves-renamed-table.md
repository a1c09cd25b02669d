# A copy left a renamed table behind

**Found by** independent tests of known limits and open leads, by models (`known/resync_leaves_views_on_renamed_table`,
`leads/resync_never_creates_renamed_parent`).

**Symptom.** After a rename that no stream had delivered, `resync` created a second table, and a view read the stale one forever. A renamed parent was
never created.

**Cause.** A copy matches tables by name, and ignored that another table was bound to the same OID of the publisher.

**Fix.** Each copy now finds that table. It stops, with the rename as repair SQL, if the table has a reader, subscriber-only values or partitions, and
otherwise retires it.

An independent test of the fix, by a model, showed that inheritance children must count too.

**Rejected design.** An automatic rename would overwrite a table that the operator has renamed to keep it as a backup. The records do not tell which
side changed the name.

**Test.** Scenarios in `testbed/compat/testdata/table_identity.txt`.

**Cost.** One more stop.

**Regression.** Release 0.3.0 left a backup table bound after `resync --table`, and the same test found that it blocked a later copy. A table is now retired
without a stop if its replacement is already bound to the same OID.

**Scripts** of the later independent tests, by models: `staging/resync_keeps_link_to_renamed_parent`,
`staging/upgraded_backup_table_blocks_automatic_copy`.
