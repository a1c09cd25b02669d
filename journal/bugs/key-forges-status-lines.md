# A key could add lines to the status

**Found by** an independent test of the guards, by a model (`guards/key_value_forges_status_command`).

**Symptom.** Line breaks and escape sequences of a conflicting key reached the terminal.

**Cause.** The key was not escaped.

**Fix.** Its control characters are escaped.

**Test.** "a key with control characters stays on one line" in `testbed/compat/testdata/applier_progress.txt`.

**Cost.** None.
