# `wait` could succeed before an upgraded relay had read the table definitions

**Found by** CI, in one run of `known/constraint_dropped_after_upgrade_remains`. It recurred in 1 of 64 runs on a loaded machine.

**Symptom.** A constraint that was dropped after the upgrade and a successful `wait` remained on the subscriber, and a valid row was a conflict.

**Cause.** A relay serves streams while it starts. With an idle publisher, `wait` succeeded before that relay had read the definitions that 0.2.0 did not store,
so the drop counted as one in the backlog, which the upgrade cannot follow.

**Fix.** `wait` does not succeed while the subscription's relay is `starting`.

**Test.** `TestWaitOutlastsTheStartOfTheRelay`, and the unchanged script. With a build that delays that read by 4 s, the script failed 3 of 3 runs without the fix, and none of 3 with it.

**Cost.** `wait` lasts until a restarted relay has connected to the publisher, or has failed to.
