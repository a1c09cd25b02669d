# A second publication hid the change of a row filter

Found by an independent test of publications (`filter_change_hidden_by_second_publication`), by a model.

**Symptom.** Rows that entered a widened filter never arrived.

**Cause.** Only the filters of a copy were compared, and a publication of TRUNCATE alone had none.

**Fix.** A filter for inserts that passes further rows also requires a copy.

**Test.** The last case of `internal/publication/testdata/scripts/copies.txt`.

**Cost.** None.
