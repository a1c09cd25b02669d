# A restored subscriber that already has an exchange of column names misdirects its views

**Found by** an independent test of the fixes of restores and resyncs, by a model.

**Symptom.** Between the restore of a subscriber and its first applier, both servers exchanged the names of two columns. A view then read each column in place of the other,
and `wait` and `verify` succeeded. Without the restore, the view is correct. 0.3.0 has it too.

**Cause,** inferred from the result. The restore has invalidated the column records, so the applier matches the columns by their names before the exchange, and exchanges them again.

**Open.** Create the view again.

**Test.** `testbed/bugs/adoption/restored_subscriber_repeats_exchange_of_column_names.sh`.
