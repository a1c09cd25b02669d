# `promote` overlooked an uncommitted change of `publish`

**Found by** an independent test of cutovers, by a model.

**Symptom.** It printed "ready for writes", and the publisher then committed an UPDATE that the subscriber lacked.

**Cause.** `ALTER PUBLICATION SET (publish)` keeps no lock on the publication.

**Fix.** A transaction also counts if its XID is the `xmax` of a publication of the slice.

**Test.** `cutover/promote_ignores_prepared_publish_option.sh`.

**Cost.** None. The variant `savepoint` is open, because the XID of a released savepoint has no lock.
