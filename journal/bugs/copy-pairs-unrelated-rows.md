# A copy gave subscriber-only values to other rows

**Found by** an independent test of known limits, by a model (`known/resync_moves_local_values`, `known/returning_table_moves_local_values`,
`known/returning_table_moves_retired_values`).

**Symptom.** A key was changed and reused before a `resync`, or while its table was outside the slice. The new row got the old row's subscriber-only
or retired values.

**Cause.** A `resync` of all tables paired rows without any check. A returning table took equal published values as proof, and was not checked at all
for retired columns.

**Fix.** The changes of those keys are not in the log, so no pairing can be proven, and the copy stops. A returning table with subscriber-only values
always needs `resync --table`, and one with retired values does if such a row differs. A `resync` stops if a row with subscriber-only values differs
or is gone. `resync --table` does nothing without a position, so its repair SQL confirms the pairing, once for all tables.

A value that equals a constant default does not count, because a new row has it too. The fault campaign and the random rounds have columns with other
defaults, and so run the confirmation.

**Limit.** A `resync` still pairs rows that are equal in all published columns, and does not stop for retired columns alone.

**Test.** Scenarios in `testbed/compat/testdata/local_rows.txt` and `returning_tables.txt`. Two of the latter expected the automatic pairing, and now
expect the stop and its remedy.

Four other scenarios gained the confirmation.

**Cost.** More stops for tables with subscriber-only or retired values.
