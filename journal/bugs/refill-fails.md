# A relay could not refill, or copied damage

**Found by:** An independent test of durability, by a model: `durability/unreadable_sector_prevents_refill`,
`durability/refill_copies_damaged_spill_file`, `failover/smaller_relay_never_refills`, `core/new_relay_follows_abandoned_primary`.

**Symptom:** A relay with an unreadable sector or a smaller volume stayed stalled beside an intact peer. A refill replaced an intact spill
file with a damaged one, and a refilled relay followed an abandoned primary.

**Cause:** EIO did not count as damage. The transfer always had the whole log, checked only the log, and omitted the former primaries.

**Fix:** A failed read causes a copy from a peer, but never a bootstrap. The transfer omits what exceeds the smaller `max_log_size`, spill
files are verified before they replace anything, and the peer's former primaries are stored.

**Test:** The scripts.

**Cost:** Protocol: former_primaries in a relay's status.
