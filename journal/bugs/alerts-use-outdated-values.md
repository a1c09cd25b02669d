# Outdated metrics suppressed alerts

**Found by** an independent test of the operator's tools, by a model (`deployment/stalled_relay_suppresses_slot_alerts`, `deployment/restarted_applier_fires_no_lag_alert`).

**Symptom.** With one stalled relay, a slot was lost without the alert for `max_log_size`, and `PgfanoutSlotLost` outlasted `resync`. An applier that restarted during a pausing copy never lagged.

**Cause.** The rules aggregated the stalled relay's last view with the current one. An applier that had applied no entry exported its age as 0.

**Fix.** The rules for loss, limits, disconnection and lag ignore a relay that is not streaming while another is. An applier with a position exports its uptime until its first entry.

**Rejected.** A stalled relay could omit its slots, but then no alert would show `lost` while all are stalled.

**Test.** The two scripts, which run the rules in Prometheus.

**Cost.** The rules have one recording rule. After a restart, the age is a lower bound.
