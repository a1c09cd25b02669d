# Rows that exchanged all published values exchanged their subscriber-only ones

**Found by** an independent test of known limits, by a model (`known/unlogged_key_exchange_moves_local_values`). The same case before a `resync`
was a recorded limit of [an earlier fix](bug-copy-pairs-unrelated-rows.md).

**Symptom.** Two rows exchanged their keys and all other published values while their table was unlogged, or before a `resync`. Each got the other's subscriber-only value.

**Cause.** Equal published values counted as proof that a row was the same, although its changes were not in the log.

**Fix.** They no longer count. After `SET LOGGED`, rows whose subscriber-only values differ need the confirmation that indistinguishable rows already
needed, and in a paused stream any such value needs `resync --table`. A `resync` needs its confirmation at any subscriber-only value other than a constant default.

**Rejected.** The physical order of the rewritten rows would show most exchanges, but not all, and every plain UPDATE changes it too.

**Test.** `testbed/compat/testdata/exchanged_rows.txt`. Three scenarios and the random copies expected the automatic pairing of equal rows, and now expect the stop and its remedy.

**Cost.** A table with subscriber-only values needs a confirmation after each `SET LOGGED`, also if rows were only added, and once in each `resync`.

**Limit.** Retired values alone stop neither; see [their record](bug-key-conversion-moves-retired-values.md).
