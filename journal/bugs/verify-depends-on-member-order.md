# `verify` reported equal documents as different across encodings

**Found by.** A model, while it tested the conversion of encodings.

**Symptom.** From LATIN1 to UTF8, `verify` reported a row with the `jsonb` value `{"größe": 1, "farben": 2}` as different, although the subscriber had that value.

**Cause.** It compared texts. A server sorts the members of `jsonb`, `hstore` and `tsvector` by their bytes in its own encoding, the first two by length first.

**Fix.** If the encodings differ, it hashes the members in the order of the publisher's encoding, also inside arrays and composite values.

**Test.** `verify ignores the order of members that depends on the encoding` in `testbed/compat/testdata/encodings.txt`.

**Cost.** Between two encodings, a recursive query for each such value; this was not measured. Such a value in a subscriber's column of another type is still compared by its text.

**Regressions,** found by an independent test, by a model. Listing every node of an ASCII document exceeded `temp_file_limit` (`encodings/verify_of_jsonb_exceeds_temp_file_limit`), so only
nodes with a key that is not ASCII are now divided. The query failed if the subscriber had renamed a composite type's field; such a column is again compared by its text.

**Keys.** `verify` reported an equal row with such a key as missing and extra, and `repair` failed. The text of a key also serves as its value in lookups, and the first
sorted form, a list of paths, was no valid input. It is now a literal of the value's own type with its members in one order, which keys and hashes share.
The tests are `commands/verify_reports_equal_jsonb_key.sh` and `testbed/compat/testdata/encoded_keys.txt`. Such a key is sorted twice for each row.
