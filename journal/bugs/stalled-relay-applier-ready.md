# An applier was ready beside a stalled relay

**Found by:** An independent test of the freight deployment, by a model: `freight/stalled_relay_leaves_applier_ready`.

**Symptom:** `/readyz` and both state metrics showed `streaming` while `status` did not.

**Cause:** Only `status` considered the relay's state.

**Fix:** The relay's metric does so too, and each report's receipt tells the applier.

**Test:** The script.

**Cost:** Protocol: relay_stall in a receipt.
