# A short `wait --timeout` exited with 1 instead of the state's code

**Found by** a run of CI under load.

**Symptom.** `wait --timeout 100ms` failed with "read the publisher's position: timeout".

**Cause.** The fix for former primaries moved the first read of the position inside the timeout.

**Fix.** That read has its own timeout.

**Test.** `TestDumpPrintsTheSameRangeFromARelayAndFromItsFiles`, which shows it only on a slow machine.

**Cost.** None.
