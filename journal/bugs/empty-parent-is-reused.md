# A parent without partitions was reused for an ordinary table

**Found by.** An independent test of clients, by a model (`empty_parent_is_reused_for_ordinary_table`).

**Symptom.** The new table's first row was a conflict: "no partition of relation found for row".

**Cause.** A retired table with grants stays for its successor. A partitioned one was exempt only if it still had a partition that the subscription had followed.

**Fix.** One without any partition is renamed too, unless the successor can have the same key.

**Test.** The script. The same statements as a scenario passed without the fix, for a cause that was not found.

**Cost.** None.
