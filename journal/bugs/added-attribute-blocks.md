# ADD ATTRIBUTE beside an open transaction blocked the subscription

Found by independent tests of the decoder and of schema changes, by a model: `decoder/add_attribute_under_writes_blocks`,
`schema/added_attribute_blocks_open_transaction`.

**Symptom.** The message asked for the publisher's type, which the subscriber had.

**Cause.** Earlier values were converted only after a field was renamed or replaced.

**Fix.** They are converted after any change of the fields.

**Test.** `attribute is added beside an open transaction` in `testbed/compat/testdata/altered_types.txt`.

**Cost.** None.
