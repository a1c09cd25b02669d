# Repair wrote after its fence had ended

**Found by.** An independent test of the operator's tools, by a model (`operator/repair_reverts_rows_after_fence_connection_loss`).

**Symptom.** After an idle connection was closed, the applier resumed, and `repair` deleted and reverted the rows that it applied. It exited with 0.

**Cause.** The fence was on an idle connection, and the comparison and the writes on another.

**Fix.** All statements run on the connection that holds the fence, so none can outlast it.

**Test.** `TestRepairWritesNothingAfterItLosesItsFence`.

**Cost.** None.
