# A subscriber's key without the publisher's `box[]` column blocks updates

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The publisher's primary key has a `box[]` column, and the subscriber's key omits it, as the README advises for a blocked copy. The first `UPDATE` or `DELETE` blocks the subscription with "could not identify an equality operator for type box".

**Cause.** `chooseKey` refused only an index that has such a column. It accepted the narrower index, but a lookup by key compares every column of the publisher's key with `=`.

**Fix.** No index is the key if the publisher's key has such a column. The lookup without a key compares that column as text, and still searches the index for the others. Removing the column from the comparison instead would change a row that differs from the publisher's.

**Test.** `testbed/bugs/applier/key_without_incomparable_array_blocks_update.sh`, also with `VARIANT=delete`, and the last scenario of `testbed/compat/testdata/box_arrays.txt`.
