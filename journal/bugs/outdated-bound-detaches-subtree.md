# A subtree stayed detached after the bound of its unpublished parent changed

**Finder.** A review of a fix to partitions, by a model.

**Symptom.** The publisher gave an unpublished intermediate parent another bound. If a sibling took
a part of its range, the subscriber's root silently lost the rows of the published leaves below it. A row beyond the former bound was a conflict without a remedy.
If the table left the slice in the same transaction, it was detached at once.

**Cause.** That bound is outside the slice. The relay listed the table as a former partition, and `mustKeepAttached` took it for one that had left the slice with its leaves.

**Fix.** The table stays attached with its former bound. If a sibling or a row needs the new one, the subscription stops and names the table. The repair SQL detaches
it, and the message tells the operator to attach it with the publisher's bound.
A table that becomes the default partition as it leaves the slice is attached as that, because `DEFAULT` has no values. The first version stopped there,
which a scenario of `slice_boundaries.txt` showed.

**Rejected.** Sending the bound would make it automatic, but a list bound can name values that only unpublished leaves have.

**Cost.** That stop, and one query at each violation of a partition constraint.

**Limit.** A copy with a row beyond the former bound stops with the general remedy for a rejected row, which does not name the parent.

**Test.** The scenarios "an outdated bound ..." in `testbed/compat/testdata/unpublished_ancestors.txt`.
