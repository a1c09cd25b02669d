# `wait` failed if the subscriber was distant

**Found by** an independent test of the fixes of commands, by a model (`cutover/wait_fails_with_distant_subscriber`). No release had it.

**Symptom.** From a round trip of 200 ms, `wait` failed at any `--timeout` with "read the subscriber's position: timeout".

**Cause.** The new check of the configured database allowed 3 s for all its queries.

**Fix.** They have 30 s, and end 3 s after the wait's own timeout.

**Test.** That script, which failed before the fix.

**Cost.** None.
