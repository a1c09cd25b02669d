# `wait` failed if the subscriber was distant

**Found by** an independent test of the fixes of commands, by a model (`cutover/wait_fails_with_distant_subscriber`). No release had it.

**Symptom.** From a round trip of 200 ms, `wait` failed at any `--timeout` with "read the subscriber's position: timeout".

**Cause.** The new check of the configured database allowed 3 s for all its queries.

**Fix.** They have five times the timeout of the connection. That passed at round trips of 250 to 700 ms.

**Failed attempt.** Ending them 3 s after the wait's own timeout still failed a short `--timeout` (`cutover/short_wait_fails_with_distant_subscriber`).

**Test.** That script, which failed before the fix.

**Cost.** A subscriber that accepts the connection and then hangs delays `wait` by up to 15 s beyond its timeout.
