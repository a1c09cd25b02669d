# The test coordinator's directory could stay locked after its run

**Found by** a review of the tests for failures by chance, by a model.

**Symptom.** `TestInvalidSetupNamesTheFix` calls `Run` repeatedly on one data directory. Beside the package's other tests on a busy machine, the second of two such calls
failed with "another coordinator may be using" in 4 of 216 attempts.

**Cause.** `Run` released its `flock` by closing the descriptor. A child that a parallel test has forked shares that descriptor, and so the lock, until it executes its program.

**Fix.** `Run` unlocks before it closes. None of 249 attempts failed then. The relay locks in the same way, but its process starts no children.

**Test.** `TestDuplicateDescriptorDoesNotKeepDirectoryLocked`.
