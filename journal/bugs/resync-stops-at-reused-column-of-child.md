# `resync` stops at a column name that an inheritance child has dropped and its parent uses again

**Found by** an independent test of the fixes of schema changes, by a model (`definitions/resync_stops_at_reused_column_of_child`).

**Symptom.** The `resync` is blocked with SQLSTATE 42701, and its repair SQL fails in the same way. Release 0.3.0 does not have this.

**Cause,** by reading. `listRetiredColumnReceivers` lets the child keep the name, and the child's change then adds it.

**Fix.** In a resync, a table whose own change adds the column no longer counts as a receiver of the retired one. A first version corrected only `listRetiredColumnReceivers`,
and `requireWholeHierarchy` then stopped if the parent was reconciled first.

**Test.** That script, and `missed_drops.txt`.
