# The commit of a prepared transaction that the publisher had lost and restored lost every slot

**Found by** an independent test of histories, by a model (`histories/commit_of_restored_prepare_loses_all_slots`). Release 0.3.0 passes it.

**Symptom.** Every slot was lost, even if the transaction had written only an unpublished table.

**Cause.** The decoder had rolled the transaction back when the publisher no longer listed it, and wrote a Gap entry at its commit.

**Fix.** The decoder knows the transaction's tables. Its commit is now an ordinary entry that requires a copy of those that are published, as discarded rows do.
The checkpoint distinguishes such a transaction from one that was prepared under a lowered `wal_level`. That one, and one that was hidden at the relay's first start, have unknown tables and remain a Gap entry.

One with DDL makes the relays load the catalog again, which loses the slots too. The first version applied that DDL, although the publisher may have discarded it (`recovery/restored_prepare_applies_ineffective_ddl`, from an independent test of the fix, by a model).
A Gap entry did not suffice, because the relay's catalog stayed wrong after `resync`.

**Rejected.** Sending the retained Prepare entry again. The publisher commits only the rows that no query has read in between.

**Test.** `TestCommitOfRestoredPrepareCopiesItsTables`, and the script. `TestPreparedTransactionEndsWithoutVerdictRecord` expected the Gap entry, and now expects the copy.

**Cost.** One copy of each such table, or a stop if it is not fully published.
