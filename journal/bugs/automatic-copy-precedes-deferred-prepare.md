# An automatic copy starts between the PREPARE of a stop and its verdict

**Finder.** The scenario "local values: USING that keeps the types exchanges whole rows", with [delayed daemons](../decisions/ci-duration.md#delayed-daemons). Release 0.4.0 has the same condition, by reading.

**Symptom.** A prepared rewrite stopped the subscription, and the operator ran the remedy, which rewrites the subscriber's table. The subscription then stopped again, and required `resync --table`. No row was wrong.

**Cause.** The check of the files delays a copy until the subscriber has passed the entry of the last stop, because that entry can explain the operator's rewrite. It compared only the position, which passes
a PREPARE before that transaction commits, and even before it is applied if it is deferred. The copy then excluded the table, so the transaction was prepared without its schema change, and its verdict required a copy that could not pair the rows.

**Fix.** A PREPARE counts as passed only with its verdict. With the delays, 20 of 40 variants of the scenario had failed. A first fix, which awaited only the application of the PREPARE, left 1 of 40, and this one none.

**Cost.** While the transaction of the last stop is in doubt, the automatic copy of any table with changed files waits for its verdict. `pgfanout.accept_table` and `resync --table` do not.

**Test.** The scenario "local values: no automatic copy precedes the deferred PREPARE of a stop", and `TestPrepareIsPassedOnlyWithItsVerdict`.
