# An empty attached table blocks a root that leaves the publication (open)

**Found by** an independent test of the fixes for canceled copies, by a model. It is a regression of the stop in `bug-removal-before-copy.md`.

**Symptom.** In one backlog, an empty table is attached below a published root, which is then unpublished. The subscription is blocked until the printed `resync --table`, although no row is missing.

**Cause.** `changesRowsByCopy` assumes that an attached table has rows unless the same transaction has created it. The entry of `ATTACH PARTITION` does not say whether the table is empty.

**Failed attempt.** Without that condition the script passes, but `removal/removed_root_lacks_attached_rows.sh` silently loses rows again.

**Open.** A fix needs proof that the table is empty, such as a scan of the change log from its creation, which precedes the held stream's position. That was not tried.

**Test.** `removal/empty_attachment_blocks_removed_root.sh`, which is expected to fail.

**Cost.** Nothing has changed.
