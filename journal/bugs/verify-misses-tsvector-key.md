# `verify` missed an extra row whose key is a `tsvector`

**Found by** an independent test of the commands, by a model.

**Symptom.** Between two encodings, `verify` reported the table as equal, and `repair` left the row.

**Cause.** A `tsvector` that was received in another order of lexemes keeps the padding of that order, so it does not equal its own text. The second read of the row, by its key's value, found nothing.

**Fix.** Between two encodings, such a key is looked up by its text.

**Test.** `commands/verify_misses_row_with_tsvector_key.sh`.

**Cost.** Each lookup in such a table scans it.
