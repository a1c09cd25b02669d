# A swap after an added column blocks an applier with a backlog (open)

**Found by.** `testbed compat --hierarchies --seed 910106 --case 7`, run by a model once the round required a cause for each stop.

**Symptom.** A table that has a grant on the subscriber gets a column with a default, and another published table then replaces it. An applier that
receives both as a backlog stops for subscriber-only values, although the publisher wrote them. A running one followed. `resync --table` resumes it.

**Cause.** Not isolated. `saveRetiredRows` saves the rows, but `getPairingCheckSQL` still finds them in the reused table.

**Not fixed; no fix was tried.** That check protects the subscriber's own values, so it may be omitted only on proof that these rows were saved.

**Test.** `schema/swap_after_added_column_blocks`, which is expected to fail.
