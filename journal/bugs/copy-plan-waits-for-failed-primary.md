# A copy's planning waited for a failed primary

**Found by** an independent test of the core, by a model (`failover/publisher_loss_during_copy_plan_stalls_silently`).

**Symptom.** After a failover in which the former primary sent no TCP reset, the subscription stayed `copying` without an error.

**Cause.** Keepalives do not end a connection with an unacknowledged query, and the planning had no other limit.

**Fix.** A snapshot's request, and so its planning and its ranges, ends when the relay sees another primary. Until then the relay is `stalled`.
By reading, the relay's other queries have a timeout or end with `watchPrimary`.

**Test.** The script.

**Cost.** None.
