# Replacing a published root by one leaf stops at replicated rows

**Finder.** An independent test of recent fixes, by a model. It is a regression of 388ff558 and 5fa5d594.

**Symptom.** A partition was dropped, and the default partition got a row in its range. When the publication then listed one other leaf
instead of the root, the subscription stopped at "rows that may be the subscriber's own". The repair SQL took that row out of the root.

**Cause.** `detachRemovedMembers` freed the range for the subscriber's default partition although that one was not in the slice, so no copy had the row.

**Fix.** It now frees a range only for a default partition that the parent's change lists. One that is published later gets the range then. No cost.

**Test.** `testbed/bugs/partitions/narrowing_to_leaf_stops_at_replicated_rows.sh`, and its variant `default`.
