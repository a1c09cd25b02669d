# A cast in a row filter put a partition outside the slice

Found by an independent test of the decoder, by a model: `decoder/padded_filter_excludes_partition`.

**Symptom.** Its TRUNCATE left a published row.

**Cause.** Bounds were compared in the order of the cast's type.

**Fix.** A comparison excludes a partition only in the key's own class of types.

**Test.** `padded comparison in a row filter excludes no partition` in `testbed/compat/testdata/exact_values.txt`.

**Cost.** None.
