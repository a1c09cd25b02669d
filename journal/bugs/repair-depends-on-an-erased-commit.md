# A repair depended on a commit that a failover erased

**Found by.** An independent test of failovers, by a model (`core/repair_keeps_values_of_erased_commit`).

**Symptom.** A repaired row kept the values of an erased UPDATE, while the subscription was streaming.

**Cause.** `repair` wrote the values of a pending UPDATE, which the position does not cover.

**Fix.** The applier inserts the row in place of that UPDATE. If the stream passes the commit without delivering it, the table is copied.

**Test.** The script, which needs a failover.

**Cost.** A copy of that table after such a failover.

**Rejected.** Only replacing the UPDATE. No wrong value remained, but the row stayed missing after `repair` had succeeded.
