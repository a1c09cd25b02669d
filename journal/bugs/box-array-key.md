# A primary key with a box[] column stopped an UPDATE

**Found by** a review of the types, by a model, and reproduced as a scenario.

**Symptom.** The UPDATE failed with "could not identify a comparison function for type box".

**Cause.** A B-tree accepts any array, and compares it only if the preceding columns are equal. The applier's lookup always compared it.

**Fix.** Such an index is no key for the applier. It searches the other columns, and compares that one as text.

**Wrong guess.** The first scenario used `REPLICA IDENTITY FULL`, which already worked.

**Test.** `testbed/compat/testdata/box_arrays.txt`.

**Cost.** Such a table is written and copied like one without a key.
