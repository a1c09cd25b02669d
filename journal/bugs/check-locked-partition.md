# `check` crashed beside a locked partition

**Found by** an independent test of upgrades and follow-up fixes, by a model (`upgrade/check_panics_at_locked_partition`).

**Symptom.** It panicked if the subscriber also lacked a table.

**Cause.** It omits locked tables from the plan, which expected every partition and parent.

**Fix.** The plan links nothing to a table that it was not given.

**Test.** The script.

**Cost.** None.
