# Placeholder tables stalled a cascaded relay

**Found by:** An independent test of the tools, by a model: `tools/placeholders_stall_cascaded_relay`.

**Symptom:** The relay of a built-in subscriber stopped at "no rows in result set".

**Cause:** It took the empty placeholders for its installed tables.

**Fix:** `CreateTables` adds the missing row.

**Test:** The script.

**Cost:** None.
