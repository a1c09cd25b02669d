# A kept partition was judged before its last rows

**Found by.** An independent test of the fix for the last rows of a kept partition, by a model
(`tester-staging/filtered_row_marks_empty_partition_as_kept`, `tester-staging/kept_partition_is_removed_before_its_rows`).

**Symptom.** An empty range counted as kept and blocked later copies, and a partition that was still empty was dropped before its rows arrived. That
fix had caused both.

**Cause.** The removal precedes the rows of its transaction.

**Fix.** The applier retains the range and retires the partition after those rows.

**Test.** The scenario "kept partition is judged after the rows of its last transaction".

**Cost.** None.
