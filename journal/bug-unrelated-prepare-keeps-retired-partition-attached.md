# An unrelated prepared transaction keeps a retired partition attached

**Found by** an independent test of the fixes of partitions, by a model (`removal/unrelated_prepare_keeps_retired_partition_attached`).

**Symptom.** A row of the default partition in the range of a dropped sibling is a conflict. Its repair SQL works. Release 0.3.0 does not have this.

**Cause.** A partition that leaves with its root stays attached while any transaction is in doubt, because that may have rows for it. Nothing detaches it after the verdict.

**Open.** No fix was built. The change that caused it stays, because it ends a silent loss of prepared rows.

**Test.** That script, as an expected failure.
