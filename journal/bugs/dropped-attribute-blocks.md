# DROP ATTRIBUTE blocked the next write

Found by independent tests of the decoder and of schema changes, by a model: `decoder/drop_attribute_blocks`,
`schema/dropped_attribute_blocks_next_write`.

**Symptom.** The subscription was `blocked` without repair SQL, although the manual says that the attribute is retired.

**Cause.** The applier kept the attribute, and required equal numbers of fields.

**Fix.** A column's own composite type may have retired fields. They are NULL in new rows, and keep their values in an UPDATE.

**Test.** `dropped attribute is retired` in `testbed/compat/testdata/altered_types.txt`.

**Cost.** None.

A NOT NULL column, or one of the replica identity, including FULL, still stops the subscription, as in 0.3.0. Independent tests, by a model, showed that a copy or a
rewrite did not pair keys with retired fields, and so erased subscriber-only values. A rewrite still does if the subscriber's key column permits NULL.

**Open.** Inside an array or another composite, a retired field still stops the subscription, because an UPDATE cannot pair the elements. A copy or a
rewrite of the table sets retired fields to NULL. `repair`, and ADD COLUMN with a default of that type, fail with "malformed record literal" until the
subscriber drops the attribute.

Reproductions from later independent tests, by a model: `slices/dropped_attribute_of_key_causes_false_conflict`,
`slices/retired_attribute_blocks_copy`, `followups/dropped_attribute_of_key_erases_local_values`.
