# A resync that skipped a swap overwrote a subscriber-only column

**Found by** an independent test of the operator's commands, by a model (`procedures/resync_overwrites_local_column_after_swap`).

**Symptom.** The publisher's new table had a column with the name of a subscriber-only one. The copy silently replaced its values.

**Cause.** `requireNoOverwrittenColumn` needed records under the new table's OID to tell which columns are the subscriber's own.

**Fix.** The records of the table that it has followed so far count too, so the resync stops as it does at `ADD COLUMN`.

**Open.** The variants `restore`, `leaves` and `key` still lose the values, as does a swap for a restored subscriber. They have no records of the key under the former or the present OID,
and were found too late for an attempt.

**Test.** That script, and `missed_drops.txt`.

**Cost.** That stop.
