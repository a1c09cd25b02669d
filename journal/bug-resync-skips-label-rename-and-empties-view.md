# `resync` skips a label's rename, and a view on the former label is empty

**Found by** an independent test of schema changes, by a model (`definitions/resync_skips_label_rename_and_empties_view`).

**Symptom.** The rows have the new label. The view returns none, and `verify --schema` succeeds.

**Cause.** A copy adds the missing label instead of renaming the former one.

**Open.** No fix was built, because it was found too late to test one.

**Test.** That script, as an expected failure.
