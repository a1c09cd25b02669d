# The schema script validated a foreign key to a filtered table

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** Before PostgreSQL 18, the script of `verify --schema` failed with a foreign key violation, and `promote` needed `--ignore-schema`.

**Cause.** Those versions refuse `NOT VALID` for a partitioned table's foreign key, so the script omitted it.

**Fix.** The leaves get the key as `NOT VALID` in place of their root, and the root has no difference once all have it.

**Rejected.** Omitting the key, which would accept invalid writes after a promotion. The first test of a published root passed without the fix, because the applier creates such a table unpartitioned.

**Test.** `commands/schema_script_validates_filtered_foreign_key.sh`, with the variant `root`.

**Cost.** A later partition does not inherit the key; `verify --schema` then reports it. The comparison reads the constraints of the subscriber's partitions.
