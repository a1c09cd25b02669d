# A multirange blocks a table that is written as its owner

**Found by** an independent review of the last fixes, by a model.

**Symptom.** The subscription stops with "permission denied for schema pgfanout" (`final/multirange_of_ordinary_owner_blocks`).
0.3.0 did not stop.

**Cause.** The check for reordered ranges in `target/statement.go` calls `pgfanout.raise_failure`, which the owner cannot name.

**Fix.** The statement fails by an invalid cast, as for a conflict. The statement that fills an added column had the same mistake.

**Test.** "a multirange of strings reaches a table that is written as its owner" in `testbed/compat/testdata/owner_statements.txt`.

**Cost.** Not measured.
