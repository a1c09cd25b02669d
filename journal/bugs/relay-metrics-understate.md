# Metrics hid lag and the approach of max_log_size

**Found by:** An independent test of the freight deployment, by a model: `freight/lagging_relay_reports_no_delay`,
`freight/slot_reaches_max_log_size_without_alert`.

**Symptom:** A subscriber that was 37 s behind showed 0.2 s, and a slot was lost with most of its limit remaining.

**Cause:** Heartbeats had the relay's time, and the retained size was estimated from WAL distances.

**Fix:** A heartbeat has the time at which the publisher was first seen beyond it. The size is that of the segments.

**Test:** The scripts, which run the alert rules.

**Cost:** None.
