# A table that returned with a narrower column list needed `resync --table`

**Found by** an independent test, by a model. Release 0.3.0 continued.

**Symptom.** The copy stopped for "values in subscriber-only columns" if any row had changed.

**Cause.** The check for retired values covered every unpublished column, since the subscriber may write one while its table is in the slice.

**Fix.** `pgfanout.departures` has the definition with which a table left the slice, and the copy's plan lists the columns that the column list omits. A column in both has only
the publisher's values, because the copy refuses later rows. Those stay with their keys.

**Rejected.** Ignoring every replicated column. One that had left the list earlier can have the subscriber's values, and a dropped one has values that exist nowhere else.

**Limit.** A key that was reused outside the slice keeps the outdated value of the omitted column. A table that left before the upgrade, or by a `resync`, has no record and stops.

**Test.** `columns/narrower_column_list_stops_returning_table`, and two scenarios in `returning_tables.txt`.

**Cost.** A new table of the store with a row for each departure, and an optional field of the protocol.

## The omitted values passed to other rows (open)

**Found by** an independent test of schema changes, by a model (`definitions/narrower_column_list_moves_unlisted_values`); 0.3.0 has it too.

**Cause.** The log lacks the changes outside the slice, so an updated row cannot be told from a reused key.

**Rejected.** A stop at any changed row is the bug above, and NULL in every changed row would discard values after each plain UPDATE. Comparing with the publisher's
values would disclose a column outside the slice.

**Failed attempt.** The copy stopped if the published columns outside the key identified one stored and one new row with different keys. An independent test of tables, by a model, showed
that a plain UPDATE of a counter has that effect too (`definitions/updated_counter_stops_returning_table`), so the check was removed. It also missed rows that had changed those columns (`VARIANT=updated`).
