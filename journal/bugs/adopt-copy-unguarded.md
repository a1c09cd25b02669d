# The copy after `adopt --lsn` deleted kept rows

**Found by** an independent test of upgrades and follow-up fixes, by a model (`upgrade/adopt_copy_deletes_kept_rows`).

**Symptom.** The rows of a removed partition disappeared under `removed_partitions = "keep"`.

**Cause.** That copy was marked as requested by the operator, which disables its guards.

**Fix.** It is an automatic copy.

**Test.** The script.

**Cost.** None.
