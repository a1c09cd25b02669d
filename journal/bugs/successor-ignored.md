# A relay followed a former primary beside its successor

**Found by:** An independent test of failovers, by a model: `failover/starting_relay_follows_former_primary`,
`leads/unreadable_promoted_host_shows_streaming`.

**Symptom:** A starting relay delivered an erased commit, and one that could not read the promoted host stayed `streaming`.

**Cause:** `GetPrimary` considered only the hosts whose poll had succeeded.

**Fix:** It waits for the first poll of every host, and fails while a host on a later timeline is unreadable.

**Test:** `TestHighestTimelineIsThePrimary`, and the scripts.

**Cost:** Availability: a silent host delays the start of ingestion by its connect timeout.
