# A flipped bit in unpublished rows lost every slot

Found by an independent test of durability, by a model: `durability/damaged_unpublished_rows_lose_all_slots`.

**Symptom.** A sole relay rebuilt its data.

**Cause.** A commit read all of its buffered rows, even if it then omitted each.

**Fix.** It reads nothing if none of its tables is published.

**Test.** `TestUnpublishedCommitReadsNoSpillFile`.

**Cost.** None.

**Open.** The damage is still fatal if the transaction also writes a published table, is prepared, or is moved by a compaction.
