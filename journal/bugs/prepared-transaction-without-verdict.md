# A prepared transaction that the publisher lost in a crash stayed prepared

Found by an independent test of crashes (`publisher_crash_in_checkpoint_leaves_prepared`), by a model.

**Symptom.** The subscriber awaited a verdict forever, and was blocked at the next change of the same row.

**Cause.** Crash recovery of PostgreSQL 17 and 18 can abort a prepared transaction without a record, and the decoder ended one only at a verdict.

**Fix.** A RUNNING_XACTS record that lacks the transaction yields its rollback. Another crash can restore the transaction, so the decoder
remembers it, and its commit then [requires a copy of its tables](restored-prepare-loses-slots.md). A first version forgot it, which the same test showed to lose that commit silently
(`verdict_of_hidden_prepare_is_dropped`). Until that record, a copy takes the transaction from the decoder's list (`TestCopyListsPrepareBelowTheOldestActiveLSN`).

**Test.** `TestPreparedTransactionEndsWithoutVerdictRecord`.

**Cost.** That entry has no time.

**A remainder,** from a lead of an independent test of histories, by a model: a transaction that was hidden while the relay loaded the catalog, and
restored later, committed silently without its rows. A COMMIT PREPARED without a known PREPARE is now a Gap entry too
(`TestCommitOfPrepareThatWasHiddenAtTheFirstStartLosesSlots`, which moves the state file by hand).
