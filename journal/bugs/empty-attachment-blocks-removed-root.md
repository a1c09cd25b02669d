# An empty attached table blocked a root that left the publication

**Found by** an independent test of the fixes for canceled copies, by a model. It is a regression of the stop in `removal-before-copy.md`.

**Symptom.** In one backlog, an empty table was attached below a published root, which was then unpublished. The subscription was blocked until the printed `resync --table`, although no row was missing.

**Cause.** `changesRowsByCopy` assumed that an attached table has rows unless the same transaction has created it. The change log has no rows of an unpublished table, so it cannot show that one is empty.

**Fix.** Before that stop, the relay asks the publisher whether the table has ever had a row. It has not if its first file has no block and no free space map. It then counts as a new partition.

**Failed attempt.** Without the condition the script passes, but `partitions/removed_root_lacks_attached_rows.sh` silently loses rows again.

**Limit.** A table that has been written or dropped since has no such proof (`removal/change_before_removal_needs_canceled_copy`, variant `attached`, expected to fail).

**Test.** `partitions/empty_attachment_blocks_removed_root.sh`. `canceled_copies.txt` also has tables that `VACUUM` and `TRUNCATE` have emptied.

**Cost.** One connection and one query on the publisher in each step of such a copy.
