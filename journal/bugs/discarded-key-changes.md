# A copy paired rows by keys whose changes the relay had discarded

Found by an independent test of copies, by a model: `copies/discarded_key_changes_erase_local_values`.

**Symptom.** 3,077 of 14,000 rows lost their subscriber-only values.

**Cause.** Discarded rows were reported as a rewrite, and a rewrite that keeps the key's index counted as keeping the keys.

**Fix.** A Schema message lists the tables with discarded rows, and their keys are unknown, so a copy stops if it has local values to pair.

**Test.** `copy stops if the relay has discarded key changes` in `testbed/compat/testdata/omitted_changes.txt`.

**Cost.** That stop, also if only inserts were discarded, and a field in the change log.
