# A key with a box[] column blocks the copy of a changed row

**Found by** an independent test of clients, by a model (`encodings/incomparable_array_key_blocks_copy`).

**Symptom.** A copy, `resync --table` and `repair` fail with "could not identify a comparison function for type box".

**Cause,** by reading. Such a table is [copied like one without a key](box-array-key.md), so a changed row is deleted and inserted, and the index compares the arrays of both versions.

**Open.** No fix was built.

**Test.** That script, as an expected failure.
