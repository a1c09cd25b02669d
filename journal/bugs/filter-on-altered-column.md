# A new table stopped at a row filter on a column that its transaction added

Found by an independent test of the decoder, by a model.

**Symptom.** The subscription stopped with `row_filter`.

**Cause.** Rows from before the ADD COLUMN cannot be evaluated.

**Fix.** A fully published table is copied instead.

**Test.** `transaction fills a table, adds a column and filters by it`.

**Cost.** That copy.
