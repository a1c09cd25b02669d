# An unreachable relay hid the refusal of another

**Found by** an independent test of failovers, by a model (`failover/lost_applier_never_exits_with_one_relay_down`, `failover/stop_cause_hidden_with_one_relay_down`).

**Symptom.** With one of two relays down, a lost applier never exited, and a stop showed as `disconnected`.

**Cause.** The applier switched relays before it reported the refusal, and the connection error then replaced that.

**Fix.** It switches at the start of the next session, and ignores the unreachable relays that follow a refusal.

**Test.** The two scripts.

**Cost.** None.
