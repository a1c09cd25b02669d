# A copy applied a skipped PREPARE

**Found by** independent tests of copies and of histories, by models (`copies/paused_copy_applies_skipped_prepare`, `history/copy_applies_skipped_prepare`).

**Symptom.** After `skip` of a PREPARE, a later copy prepared or committed the transaction, also in tables outside the copy. A row was there twice, or the copy stopped at a conflict that could not be skipped.

**Cause.** A skip was in force only while it equalled the last stop, which every copy cleared and every later stop replaced.

**Fix.** The position record lists each skipped PREPARE until its verdict. A table that is copied meanwhile cannot have the rows of the transaction in doubt, so its commit copies that table again, also under a new name or after a paused copy has passed the commit, which the first version missed (`admission/copy_after_skipped_prepare_is_not_repeated`). That version also made the relay retain the log from the skipped PREPARE (`admission/skipped_prepare_loses_slot`). Making the first copy wait for the verdict was rejected, because a transaction can stay in doubt for hours.

**Test.** The first two scenarios of `testbed/compat/testdata/prepared_outcomes.txt`.

**Cost.** Subscriber format 4, and a second copy in that case.
