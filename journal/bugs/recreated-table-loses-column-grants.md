# A table that the publisher created again lost the subscriber's column grants

**Found by** an independent test of the fixes of partitions, by a model (`removal/recreated_table_loses_column_grants`).

**Symptom.** The retired table was renamed, and its reader had no privilege on the new one. A grant on the whole table keeps it in place.

**Cause.** The test for a customized table read only `relacl`.

**Fix.** It reads `attacl` too.

**Test.** That script, which failed before the fix.

**Cost.** None.
