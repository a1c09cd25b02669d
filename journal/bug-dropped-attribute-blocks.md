# DROP ATTRIBUTE blocked the next write

Found by independent tests of the decoder and of schema changes, by a model: `decoder/drop_attribute_blocks`,
`schema/dropped_attribute_blocks_next_write`.

**Symptom.** The subscription was `blocked` without repair SQL, although the manual says that the attribute is retired.

**Cause.** The applier kept the attribute, and required equal numbers of fields.

**Fix.** A column's own composite type may have retired fields. They are NULL in new rows, keep their values in an UPDATE, and are ignored when a row
is matched.

**Test.** `dropped attribute is retired` in `testbed/compat/testdata/altered_types.txt`.

**Cost.** A key with a retired field is matched without its index. An independent test, by a model, showed that the first fix did not match it at all.

**Open.** Inside an array or another composite, a retired field still stops the subscription, because an UPDATE cannot pair the elements. A copy or a
rewrite of the table sets retired fields to NULL. `repair`, and ADD COLUMN with a default of that type, fail with "malformed record literal" until the
subscriber drops the attribute.
