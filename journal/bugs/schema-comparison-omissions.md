# `verify --schema` missed an unvalidated NOT NULL and an empty parent

**Found by** an independent test of earlier leads, by a model (`leads/promote_accepts_missing_schema_objects`).

**Symptom.** `promote` accepted a subscriber without them.

**Cause.** Such a constraint was in neither the columns nor the constraints, and parents were found only through their partitions.

**Fix.** The constraint is compared as a CHECK, and a published root without partitions is compared too.

**Test.** `testbed/compat/testdata/schema_script.txt`.

**Cost.** None.
