# A reader saw a part of a prepared transaction with an inheritance child

**Found by** an independent test of the known issues, by a model (`known/prepared_new_child_shows_partial_transaction`, `known/prepared_drop_of_child_shows_partial_transaction`).

**Symptom.** One statement saw the new total without the new child, or with the dropped one.

**Cause.** A transaction in doubt omits the parent's lock, and is prepared again at its verdict. That was inferred from the lock of `ATTACH PARTITION`, which an inheritance parent lacks.

**Fix.** The transaction takes an advisory lock for each lock that it omits.

**Test.** "a prepared inheritance child is prepared again with the lock on its parent" in `testbed/compat/testdata/applier_progress.txt`.

**Cost.** None.
