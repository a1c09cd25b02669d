# `promote` left a sequence at a used value

**Found by** independent tests of the operator's commands, by models (`tools/promote_omits_sequence_of_uncompared_table`,
`operator/promote_misplaces_cyclic_sequence`).

**Symptom.** The first INSERT repeated a key.

**Cause.** Every owned sequence counted as followed by the applier, which covers only the slice's tables and moves only forward.

**Fix.** `promote` also advances the readable sequences of other tables, and gives one that has wrapped the publisher's value.

**Test.** `testbed/compat/testdata/schema_script.txt`.

**Cost.** None.
