# A constraint that was dropped outside the slice blocked the table's return

**Found by** a model that followed up the lead of an independent test.

**Symptom.** The copy was rejected by a `CHECK`, a unique constraint or `NOT NULL` that the publisher no longer had.

**Cause.** The stream omits the DDL of an unpublished table, and its present definition does not tell a dropped constraint from the subscriber's own.

**Fix.** The applier compares it with the definition in `pgfanout.departures`, unless the subscriber has written the table since.

**Regression.** An independent test of schema changes, by a model, found that an unchanged table lost `NOT NULL` (`definitions/returning_table_loses_not_null`). From PostgreSQL 18,
the definition of an entering table omits it, and a column list hides other constraints. What the definition may omit is no longer compared.

**Limit.** Keys, the constraints of an inheritance parent, and partial or expression indexes stay. For types and for `NOT NULL` from PostgreSQL 18, see `column-changes-outside-slice.md`.

**Test.** Four scenarios in `returning_tables.txt`.

**Cost.** One more read of the catalog for each returning table.
