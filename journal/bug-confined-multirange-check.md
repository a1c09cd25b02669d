# A multirange blocks a table that is written as its owner

**Found by** an independent review of the last fixes, by a model.

**Symptom.** The subscription stops with "permission denied for schema pgfanout" (`final/multirange_of_ordinary_owner_blocks`).
0.3.0 did not stop.

**Cause.** The check for reordered ranges in `target/statement.go` calls `pgfanout.raise_failure`, which the owner cannot name.

**Fix.** None was tried. `GRANT USAGE` on the schema ends the stop.

**Test.** The script, which is expected to fail.
