# An exchange of column names stops a restored subscriber that receives no deletes

**Found by** an independent test of restores, by a model (`adoption/exchange_of_names_blocks_restored_archive`).

**Symptom.** The subscription stops, and the printed `resync --table` would remove the rows that only it has.

**Cause.** On a restored table, an ambiguous rename causes a copy.

**Open.** No fix was built, because it was found too late to test one.

**Test.** That script, as an expected failure.
