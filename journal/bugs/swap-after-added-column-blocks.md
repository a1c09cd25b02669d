# A swap blocked if the successor lacked a column

**Found by.** `testbed compat --hierarchies --seed 910106 --case 7`, run by a model once the round required a cause for each stop.

**Symptom.** A table that has a grant on the subscriber gets a column with a default, and another published table then replaces it. The applier
stopped for subscriber-only values, although the publisher wrote them.

**Cause.** `saveRetiredRows` saved the rows, but `getPairingCheckSQL` did not know that, and found the values in the reused table.

**Wrong guess.** The stop was thought to need a backlog. A running applier stopped too.

**Fix.** `pgfanout.departures` records which replicated columns were saved, and the check ignores them. The copy deletes a row with such a value if the successor has
no equal one, so that the value passes to no other row. The record also keeps a repeated definition from saving the rows twice.

**Test.** `schema/swap_after_added_column_blocks`, and "successor of a reused table lacks a column" in `returning_tables.txt`. The random hierarchies no longer accept the stop.

**Cost.** One more join in such a copy.
