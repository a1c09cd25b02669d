# A relay deleted other programs' files

**Found by:** An independent test of the tools, by a model: `tools/relay_deletes_foreign_log_directory`.

**Symptom:** The first start removed an existing subdirectory `log` of `data_directory`.

**Cause:** `Clear` needed no evidence that the directory was a relay's.

**Fix:** Without metadata or a segment, the relay and `check` refuse a directory in which one of the relay's names is in use.

**Test:** `TestRelayKeepsForeignFiles`.

**Cost:** None.
