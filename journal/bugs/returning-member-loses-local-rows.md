# A copy deleted what the subscriber had written to a partition outside the slice

**Finder.** A review of the code for partition trees, by a model. Release 0.3.0 has the bug too.

**Symptom.** A publication listed one leaf instead of its root. The subscriber wrote another leaf. When that one or the root returned, the copy deleted those rows without a stop.

**Cause.** Members were retired only with their root, which here stays as an unpublished parent.

**Fix.** That parent's change lists the members that leave the slice, and the applier retires them. A root that enters the slice stops at later rows of its retired members, and otherwise claims them.

**Regression.** The first version retired no root above an unpublished parent, even if the subscriber's is an ordinary table. An independent test of this fix, by a model, showed that its
copy then deleted local rows, as it always had for a direct parent (`definitions/returning_root_loses_local_rows`). Both are now retired unless they have tables of the slice below them.

The same test found false stops at rows that the applier itself had rewritten, had routed to an emptied member, or had written to a nested leaf of a retired root
(`definitions/returning_partition_stops_at_applier_rows`, `definitions/root_stops_at_rows_of_its_nested_leaf`). An attachment that converts columns now renews the retirement of unwritten partitions, a retired root
relies on its own check, and the ancestors of a table of the slice are claimed again.

**Limit.** The check of a root omits a leaf that the applier's role cannot read.

**Cost.** Such an attachment scans the retired partitions. As for any retired table, a restore or an operator's rewrite in between needs `resync --table`.

**Test.** `testbed/bugs/partitions/returning_member_loses_local_rows.sh` and `testbed/compat/testdata/unpublished_ancestors.txt`.
