# A parent that became a published root stopped with foreign_rows

**Found by** `TestRandomSubscriberLayouts`, after an independent test of schema changes, by a model, had seen it.

**Symptom.** Enabling `publish_via_partition_root` together with a change that needs a copy stopped with "it is not empty on the subscriber".

**Cause.** A parent counted as replicated only if the applier had created it.

**Fix.** A provided parent counts too, if each of its leaves is a fully published table of the subscription.

**Test.** A scenario in `testbed/compat/testdata/partition_stalls.txt`.

**Cost.** None.
