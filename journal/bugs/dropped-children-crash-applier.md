# Dropping an inheritance child and another table crashed the applier

**Found by.** An independent test of the subscriber's records, by a model (`dropped_children_crash_applier`).

**Symptom.** After `DROP TABLE child_1, child_2` the applier panicked at every start.

**Cause.** `NO INHERIT` resets `ddlRunner.catalog`, which the next iteration of `retireTables` dereferenced.

**Fix.** The links are removed after the loop that reads the catalog.

**Rejected.** Reading the catalog again for each child, which is quadratic.

**Test.** `dropped_children.txt`.

**Cost.** None.
