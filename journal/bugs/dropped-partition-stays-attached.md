# A dropped partition stayed attached under schema_changes = "none"

**Found by** an independent test of known limits, by a model (`known/dropped_partition_stays_without_schema_changes`).

**Symptom.** The subscriber's parent kept the rows of a dropped partition or inheritance child, and `verify` succeeded.

**Cause.** That mode left the detachment of a retired table to the operator, but did not say so.

**Fix.** The subscription stops with the statement as repair SQL, as for any other detachment.

**Test.** Scenarios in `testbed/compat/testdata/local_rows.txt`.

**Cost.** That mode stops at each dropped partition that the subscriber still has attached.
