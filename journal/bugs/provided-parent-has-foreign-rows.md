# A parent that became a published root stopped with foreign_rows

**Found by** `TestRandomSubscriberLayouts`, after an independent test of schema changes, by a model, had seen it.

**Symptom.** Enabling `publish_via_partition_root` together with a change that needs a copy stopped with "it is not empty on the subscriber".

**Cause.** A parent counted as replicated only if the applier had created it.

**Fix.** None; the stop stays, and `resync --table` ends it. For a while a provided parent counted as replicated if all its leaves
were. An independent review, by a model, showed that the copy then deleted a local row where 0.3.0 had stopped
(`review/root_switch_deletes_local_row_of_leaf`), so that was undone.

**Test.** A scenario in `testbed/compat/testdata/partition_stalls.txt`.

**Cost.** None.

A [later fix](switch-to-root-refuses-leaves.md) keeps the stop only for rows without proof.
