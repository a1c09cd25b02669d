# Promote accepted a subscriber's former primary

**Found by.** An independent test of the documented exceptions, by a model (`known/promote_accepts_former_subscriber_primary`).

**Symptom.** It promoted the old primary while the new one was unreachable, and dropped the slot.

**Cause.** Every host had to answer only if no relay did, but no relay knows a primary that no applier has reached.

**Fix.** `promote` requires an answer from every host of the `dsn`.

**Test.** The script, which needs a failover; its control runs the remedy.

**Cost.** An unreachable host must be started or removed from the `dsn` first.
