# A base backup's prepared transaction committed rows outside the slice

**Found by** an independent test of the operator's commands, by a model
(`operator/adopted_transaction_commits_rows_outside_filter`).

**Symptom.** After `adopt --lsn`, `repair` and `verify`, a verdict made another region's rows visible.

**Cause.** The transaction that recovery left prepared has all of the publisher's changes, and was adopted as it was.

**Fix.** `adopt` rolls it back, and the applier prepares it again from the change log.

**Test.** `TestAdoptedBackupCommitsOnlyTheSliceOfAPreparedTransaction`.

**Cost.** The transaction is not prepared between `adopt` and the start of the applier.
