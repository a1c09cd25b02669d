# An element of name[] was truncated in another encoding

Found by an independent test of the decoder, by a model: `decoder/name_array_is_truncated`.

**Symptom.** 40 Cyrillic letters became 31 in UTF8.

**Cause.** Nested values pass through text, and the input function of `name` truncates.

**Fix.** The applier refuses a `name` above 63 bytes in a UTF8 subscriber.

**Test.** `name that is too long in the subscriber's encoding stops` in `testbed/compat/testdata/exact_values.txt`.

**Cost.** None.

**Open.** A subscriber in an `EUC_*` encoding or `MULE_INTERNAL` is not checked.
