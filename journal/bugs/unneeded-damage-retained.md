# A damaged segment that no slot needed blocked refills

**Found by:** An independent test of the fixes to relays, by a model:
`relays/confirmed_damage_prevents_refill_while_log_is_retained`.

**Symptom:** An empty relay could not refill while a standby was stopped or a transaction open.

**Cause:** The fix that keeps a damaged log for its slots also kept it for these.

**Fix:** Only a slot retains a segment that is known to be damaged.

**Test:** The script.

**Cost:** None.
