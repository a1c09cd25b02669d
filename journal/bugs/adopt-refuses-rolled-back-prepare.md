# `adopt` refused because of the rows of a rolled-back PREPARE

**Found by** an independent test of the fixes of commands, by a model.

**Symptom.** A table's only pending row was in a prepared transaction that was rolled back, and a column was then dropped on both servers. `adopt` refused, and changed nothing. Release 0.3.0 adopts it, and then stops.

**Cause.** The check for DDL ahead of pending rows counted a PREPARE regardless of its verdict.

**Fix.** `listWrittenTables` omits the tables of a PREPARE whose rollback is in the change log. The applier passes such an entry by itself. One that has committed or is in doubt still counts.

**Test.** `adoption/adopt_refuses_rolled_back_prepare.sh`, with the variants `distant` and `commit`.
