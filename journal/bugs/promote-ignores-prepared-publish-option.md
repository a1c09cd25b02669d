# `promote` overlooked an uncommitted change of `publish`

**Found by** an independent test of cutovers, by a model.

**Symptom.** It printed "ready for writes", and the publisher then committed an UPDATE that the subscriber lacked.

**Cause.** `ALTER PUBLICATION SET (publish)` keeps no lock on the publication.

**Fix.** A transaction also counts if `pg_xact_status` shows the `xmax` of a publication of the slice in progress.

**Failed attempt.** Looking for that `xmax` in `pg_locks` missed a released savepoint, whose XID has no lock (variant `savepoint`).

**Test.** `commands/promote_ignores_prepared_publish_option.sh`.

**Cost.** None. For a released savepoint the refusal names the subtransaction, because no view shows its parent.
