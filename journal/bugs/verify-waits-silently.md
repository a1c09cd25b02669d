# `verify` waited silently for a stopped subscription

**Found by.** A review of the commands, by a model.

**Symptom.** If the subscriber was equal at its position, `verify` printed nothing until `--timeout` had passed.

**Cause.** It waits for the subscription to resume, and reported the stop only as the result of that wait.

**Fix.** It prints the stop and the timeout before it waits.

**Test.** "verify names a stop before it waits" in `repaired_values.txt`.

**Cost.** None.
