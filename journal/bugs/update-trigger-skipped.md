# An UPDATE without an assignable column fired no trigger

**Found by** an independent test of the applier, by a model (`applier/update_trigger_skipped_for_identity_column`).

**Symptom.** With only a `GENERATED ALWAYS` identity column published, the UPDATE trigger never fired.

**Cause.** Such an UPDATE became a test that the row exists.

**Fix.** With an UPDATE trigger it stops, with the SQL that makes the column assignable.

**Test.** "an UPDATE that can fire no trigger stops" in `testbed/compat/testdata/applier_progress.txt`.

**Cost.** None.
