# An adopted table with one difference hid all later ones

**Found by** an independent test of the operator's tools, by a model (`adopted_table_with_one_difference_hides_later_loss`).

**Symptom.** One value differed at `adopt`. From then on `verify` called the table equal beside an extra row, and a local `TRUNCATE` did not fail `wait`.

**Cause.** [The protection of local rows](adopt-local-rows.md) used the records of a table with unpublished deletes, which also permit any extra row and any loss.

**Fix.** Such a table gets a record of its own kind. It stops an automatic copy, a rewrite and a `TRUNCATE` as before, and nothing else reads it.

**Rejected.** Protecting only the tables with extra rows would delete local rows whenever the comparison has not finished.

**Test.** `TestAdoptedTableWithADifferenceIsStillChecked`.

**Cost.** As in 0.3.0, `verify` reports the subscriber's own rows in such a table as `extra`, and `repair` deletes them.
