# A copy deleted what the subscriber had written to a partition outside the slice

**Finder.** A review of the code for partition trees, by a model. Release 0.3.0 has the bug too.

**Symptom.** A publication listed one leaf instead of its root. The subscriber wrote another leaf. When that one or the root returned, the copy deleted those rows without a stop.

**Cause.** Members were retired only with their root, which here stays as an unpublished parent.

**Fix.** That parent's change lists the members that leave the slice, and the applier retires them. A root that enters the slice stops at later rows of its retired members, and otherwise claims them.

**Regression.** The first version retired no root above an unpublished parent, even if the subscriber's is an ordinary table. An independent test of this fix, by a model, showed that its
copy then deleted local rows, as it always had for a direct parent (`definitions/returning_root_loses_local_rows`). Both are now retired unless they have tables of the slice below them.

**Cost.** As for any retired table, a rewrite or a restore in between also needs `resync --table`.

**Test.** `testbed/bugs/closing/returning_member_loses_local_rows.sh` and `testbed/compat/testdata/unpublished_ancestors.txt`.
