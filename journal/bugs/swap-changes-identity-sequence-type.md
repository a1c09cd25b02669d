# A first copy changed the type of an identity sequence

**Found by** an independent test, by a model (`public/copy_changes_identity_sequence_type`).

**Symptom.** After a large table was copied and its identity column was widened, the subscriber's sequence kept the maximum of integer and stopped following.

**Cause.** `CREATE TABLE LIKE` gives the replacement a bigint sequence with the old range, which ALTER COLUMN TYPE does not widen.

**Fix.** `pgfanout.create_replacement` gives each identity sequence the type and range of the original.

**Test.** The scenario "a swapped table keeps the type and range of its identity sequences".

**Cost.** None.
