# Two promotions in one segment lost all slots of a lagging relay

**Found by:** An independent test of failovers, by a model: `failover/two_promotions_in_one_segment_lose_all_slots`.

**Symptom:** The relay reported removed WAL, although none was.

**Cause:** One message of the walsender reached into a segment that had been renamed to `.partial`, and failed as a whole.

**Fix:** A stream of an earlier timeline starts at a multiple of the message size.

**Test:** The scripts, which need several processes to fail.

**Cost:** None.
