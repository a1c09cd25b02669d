# Turning on publish_via_partition_root stopped at a tree that the operator had created

**Found by** an independent test of partition trees, by a model.

**Symptom.** The copy stopped with "it is not empty on the subscriber", although the subscription had written every row.

**Cause.** A parent counted as replicated only if the applier had created it.

**Fix.** The copy proceeds if only replicated, fully published leaves have rows, and each row's key is in the copy or was
[released by the publisher](copy-empties-accepted-partition.md) during the pause. A row that a new filter excludes has no such proof, and still stops it.

**Failed attempt.** The condition on the leaves alone let the copy [delete a local row](provided-parent-has-foreign-rows.md).

**Regression.** The first version overwrote a column that the leaves had not published (`ranges/root_overwrites_unlisted_column_of_leaves`, from an independent test of this fix, by a model).
It also counted the root's own new record, so that a leaf which had never been replicated passed if its keys matched. A leaf now needs a record of each column, in another table than the root.
Without a key it deleted equal local rows and exchanged local values (`ranges/keyless_root_replaces_leaves_without_proof`), so such a root still stops.

**Cost.** One more scan of the table and two passes over the paused log, in that copy.

**Test.** `testbed/bugs/partitions/switch_to_root_refuses_replicated_leaves.sh` and `testbed/compat/testdata/released_keys.txt`. The scenario
"partition root is switched on and off" required the stop without a local row. It now has one, and also checks that the row remains.
