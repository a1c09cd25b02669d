# A column that is dropped or renamed outside the slice affects the table's return (open)

**Found by** an independent test of partitions, by a model. Release 0.3.0 has neither symptom.

**Symptom.** After a dropped column and a changed row, the copy needs `resync --table`. After a rename, the subscriber gets an empty column `NAME_dropped_N`.

**Cause.** The check for retired values covers the dropped column. For the rename, the return probably adds the new name before the copy renames the former column; that was not isolated.

**Not fixed; no fix was tried.** Exempting the dropped column would let values that exist nowhere else pass to reused keys.

**Test.** `ranges/returning_root_stops_at_dropped_column` and `ranges/returning_table_gets_extra_column`, which are expected to fail.

**Cost.** None.
