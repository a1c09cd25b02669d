# `resync` stops at a column name that an inheritance child has dropped and its parent uses again

**Found by** an independent test of the fixes of schema changes, by a model (`definitions/resync_stops_at_reused_column_of_child`).

**Symptom.** The `resync` is blocked with SQLSTATE 42701, and its repair SQL fails in the same way. Release 0.3.0 does not have this.

**Cause,** by reading. `listRetiredColumnReceivers` lets the child keep the name, and the child's change then adds it.

**Open.** No fix was built. The change that caused it stays, because it belongs to the fix that keeps retired data in a `resync`.

**Test.** That script, as an expected failure.
