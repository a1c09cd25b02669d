# A copy fired DELETE and INSERT triggers for an updated row

**Found by** an independent test of public bug reports, by a model (`public/copy_resets_local_values_by_trigger`).

**Symptom.** A `BEFORE INSERT` trigger reset the subscriber-only values of the rows in which a unique column had changed before a copy.

**Cause.** One UPDATE cannot exchange unique values, so the merge deleted and inserted every row that differed in such a column.

**Fix.** On a table with a key and such triggers, it tries the UPDATE. If that violates a constraint, or an identity column differs, an automatic copy
stops, and `resync --table` reinserts the rows.

**Test.** Scenarios in `testbed/compat/testdata/local_rows.txt`.

**Cost.** One more stop.
