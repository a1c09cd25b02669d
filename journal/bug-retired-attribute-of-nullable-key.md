# A rewrite erased subscriber-only values after `DROP ATTRIBUTE`

**Found by** an independent review of the last fixes, by a model (`review/rewrite_erases_local_values_of_nullable_key`,
`partial/dropped_attribute_of_nullable_key_erases_local_values`).

**Symptom.** The values became NULL if the subscriber's composite key permits NULL.

**Cause.** The fix for `DROP ATTRIBUTE` recognized a key by NOT NULL, and a rewrite pairs rows by all fields.

**Fix.** A retired attribute stops any table that has an unpublished column, as in 0.3.0.

**Rejected.** Recognizing a key by an index missed a subscriber without one.

**Test.** The scripts.

**Cost.** Such a table stops until the attribute is dropped on the subscriber too.

**Open.** A generated column causes that stop too, needlessly (`final/dropped_attribute_beside_generated_column_blocks`).
