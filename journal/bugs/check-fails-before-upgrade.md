# `check` failed on a subscriber that was not yet upgraded

**Found by** an independent test of ordinary owners, by a model (`owners/check_fails_before_upgrade`).

**Symptom.** It reported that `pgfanout.list_composite_types` does not exist.

**Cause.** It took a function that 0.3.0 also has as proof that all functions exist.

**Fix.** It tests for that new function.

**Test.** The script, which needs the earlier release.

**Cost.** None.
