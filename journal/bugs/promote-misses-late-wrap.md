# `promote` missed the wrap of a cyclic sequence

**Found by** an independent test of follow-up fixes, by a model (`followups/promote_misses_wrap_of_cyclic_sequence`).

**Symptom.** The first INSERT repeated a key, once the publisher had used half of the range again.

**Cause.** The sequence passed its end only if that was the shorter way, and the applier leaves it at its maximum.

**Fix.** In the second half of its range, a cyclic sequence takes the publisher's lower value, unless it would then reach a stored key sooner.

**Rejected.** Always taking the publisher's value repeats the values that the subscriber generated itself. Wrapping in the applier fails
when one statement uses half of the range.

**Test.** "promote continues a sequence that has wrapped and used most of its range again" in `testbed/compat/testdata/schema_script.txt`.

**Cost.** One scan of the table, only for such a sequence.
