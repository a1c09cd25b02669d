# A dropped inheritance parent blocked the subscription

**Found by** an independent test of schema migrations, by a model (`migrations/dropped_inheritance_parent_blocks_conversion`).

**Symptom.** With `schema_changes = "all"`, `NO INHERIT` and `DROP TABLE` of the parent in one transaction stopped with repair SQL that failed too.

**Cause.** Tables are dropped before links are removed, and a child that becomes a partition below a published root has no change.

**Fix.** The subscription's remaining children are separated from a table before it is dropped. A local child still stops that.

**Test.** `testbed/compat/testdata/partition_retention.txt`.

**Cost.** None.
