# `resync` misses an exchange of column names

**Found by** an independent test of schema changes, by a model (`definitions/resync_misses_exchange_of_column_names`).

**Symptom.** The table is right, but the subscriber's views read the other column.

**Cause.** `reconcileTables` looks for missed renames only in tables that the copy could not map.

**Open.** No fix was built, because it was found too late to test one.

**Test.** That script, as an expected failure.
