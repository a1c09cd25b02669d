# `running_applier_damages_restore` (open)

**Found by:** An independent test of operating procedures, by a model.

**Trigger:** a subscriber's server is replaced with an empty one while its applier retries. psql then restores a dump that was taken while a transaction was prepared. CONTROL=1 stops the applier first.

**Symptom:** the applier has created the schema pgfanout in the database that it refuses, so the restore has errors, and would fail with --single-transaction. The subscription then has the conflict "the prepared transaction was committed or rolled back manually".

**Cause:** the applier migrates and writes unlogged_markers before the relay has accepted its lack of a position. The dump's markers are rejected as duplicates, so isRestoredSQL (store/crash.go) is false.

**Fix:** None yet.

**Test:** `testbed/bugs/procedures/running_applier_damages_restore.sh`, which is expected to fail.
