# A failover of both sides lost a consistent subscriber

**Found by:** An independent test of failovers, by a model: `core/site_failover_loses_unaffected_subscriber`.

**Symptom:** Both standbys lacked the same commit, and the slot was lost.

**Cause:** The loss was stored from the anchor that the subscriber's former primary had confirmed.

**Fix:** Such a loss is only displayed until an applier presents its position.

**Test:** The scripts, which need several processes to fail.

**Cost:** The slot of a stopped subscriber retains its log until its applier connects or a limit is reached.
