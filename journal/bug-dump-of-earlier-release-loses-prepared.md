# `dump_of_earlier_release_loses_prepared` (open)

**Found by:** An independent test of operating procedures, by a model.

**Trigger:** pg_dump reads a subscriber of release 0.3.0 while a transaction is prepared. The dump is restored after the upgrade. CONTROL=1 uses the new release throughout.

**Symptom:** conflict: "the prepared transaction was committed or rolled back manually on the subscriber".

**Cause:** migration 006_table_files.sql inserts the marker 'recovery', and isRestoredSQL (store/crash.go) finds no marker 'xid N'.

**Fix:** None yet.

**Test:** `testbed/bugs/procedures/dump_of_earlier_release_loses_prepared.sh`, which is expected to fail.
