# `adopt` refuses because of the rows of a rolled-back PREPARE

**Found by** an independent test of the fixes of commands, by a model (`cutover/adopt_refuses_rolled_back_prepare`).

**Symptom.** A table's only pending row is in a prepared transaction that was rolled back, and a column is then dropped on both servers. `adopt` refuses, and changes nothing. Release 0.3.0 adopts it, and then stops.

**Cause.** The check for DDL ahead of pending rows counts a PREPARE regardless of its verdict.

**Open.** No fix was built. `listWrittenTables` would have to defer each PREPARE's tables to its verdict.

**Test.** That script, as an expected failure.
