# A tsvector from binary input was undecodable

Found by an independent test of the decoder, by a model: `decoder/binary_tsvector_is_undecodable`.

**Symptom.** The subscription stopped at a malformed value.

**Cause.** `tsvectorrecv` sorts the entries but not the lexemes, and the decoder expected ascending offsets.

**Fix.** It reads each lexeme at its offset.

**Test.** `tsvector with unsorted lexemes in its binary input` in `testbed/compat/testdata/exact_values.txt`.

**Cost.** None.
