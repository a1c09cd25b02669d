# A change of a money key erased a subscriber-only value

**Found by** an independent test of copies, by a model (`copies/money_key_change_erases_local_value`).

**Symptom.** A `money` key was stored as `text`, and changed during a paused copy. The row lost its subscriber-only value.

**Cause.** The key change used the relay's spelling of the value, whereas the stream converts it through the type's output function.

**Fix.** It uses the same conversion.

**Test.** Scenarios in `testbed/compat/testdata/local_rows.txt`.

**Cost.** None.
