# A rewrite erased subscriber-only values after `DROP ATTRIBUTE`

**Found by** an independent review of the last fixes, by a model (`review/rewrite_erases_local_values_of_nullable_key`,
`partial/dropped_attribute_of_nullable_key_erases_local_values`).

**Symptom.** The values became NULL if the subscriber's composite key permits NULL.

**Cause.** The fix for `DROP ATTRIBUTE` recognized a key by NOT NULL, and a rewrite pairs rows by all fields.

**Fix.** A retired attribute stops any table that has an unpublished column, as in 0.3.0.

**Rejected.** Recognizing a key by an index missed a subscriber without one.

**Test.** The scripts.

**A needless stop.** That also stopped a table whose key is another column (`final/dropped_attribute_beside_generated_column_blocks`), and any NOT NULL column. The rows of a rewrite now
get the publisher's final key, so only a column that can pair rows stops: one of either server's key, or any column if the publisher has no key and the subscriber has unpublished columns.
A scenario of `type_users.txt` shows that.

**Cost.** Such a column, or a field inside an array or another composite type, stops until the attribute is dropped on the subscriber too.
