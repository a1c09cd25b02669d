# A trigger that prevents PREPARE had no remedy

**Found by** an independent test of public schemas, by a model (`public/notify_trigger_blocks_prepare`).

**Symptom.** With `NOTIFY` or a temporary table in a trigger, the stop referred only to `check`.

**Cause.** Nothing described that error.

**Fix.** The stop names the trigger and `two_phase` as remedies.

**Test.** "a trigger that prevents PREPARE has a remedy" in `testbed/compat/testdata/applier_progress.txt`.

**Cost.** None.
