# A table without the records of this release returned unchecked

**Found by** a review of the recorded limits of two earlier fixes, by a model.

**Symptom.** A partition, or a table that returned while the stream was paused, lost the subscriber's own rows if it had left the slice under 0.2.0.
A table that 0.3.0 had copied, or that was adopted, kept its generated expression if `SET EXPRESSION` ran while it was outside the slice.

**Cause.** In both cases a missing record counted as proof that nothing had happened.

**Fix.** For an entering table without an ownership record, the applier asks the relay for the slice at its position. If that has neither the table nor an ancestor
or descendant, it is retired at an unknown time. A table's expressions are recorded when it leaves the slice.

**Wrong guess.** The first version retired the table inside the Copy entry, whose guards are chosen on another connection.

**Test.** `testbed/compat/testdata/earlier_records.txt`.

**Cost.** One request to the relay for such an entry.

## A resync without a record of the expression

**Symptom.** `SET EXPRESSION` directly before a `resync` went unnoticed if the table had had no copy or schema change since the upgrade or adoption
(`resync_after_upgrade_keeps_generated_expression`). The former expression was stored nowhere.

**Fix.** The plan of a copy has a hash of the SQL text of each generated column. Without a record, a table that is resynchronized or returns to the slice
continues only if its own expression has that hash, and otherwise needs the confirmation. The change that announces a copy no longer writes the first record.

**Rejected.** The digest of the node tree contains OIDs, so it would have stopped every column that calls a user-defined function. A confirmation without any comparison
would have stopped all.

**Fault of the first fix.** The text of a `timestamptz` constant depended on each server's time zone, as an independent test of columns, by a model, found
(`resync_stops_at_equal_expression_in_other_time_zone`). Both now print it in UTC.

**Test.** The last three scenarios of `earlier_records.txt`.

**Cost.** One query of the publisher for each copied table with such a column, and a field in the plan. An expression that differs on purpose needs one confirmation.
