# A superseded coordinator kept terminating its successor

**Found by** an independent test of the fixes to adoption and schema commands, by a model
(`adoption/superseded_coordinator_terminates_successor`).

**Symptom.** It never exited, and ended the other's backends every second.

**Cause.** Its retries on the publisher never reached the ledger's fence.

**Fix.** Each attempt begins at the ledger.

**Test.** The script.

**Cost.** None.
