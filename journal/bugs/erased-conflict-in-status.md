# An erased conflict stayed in the status

**Found by** an independent test of failovers, by a model (`core/erased_conflict_stays_in_status`).

**Symptom.** After a failover had erased the transaction of a stop, the applier continued but reported `conflict`.

**Cause.** Only a position above the LSN of a stop cleared it.

**Fix.** Any advance of the position clears it.

**Test.** The script.

**Cost.** None.
