# A partition that was attached and renamed in one backlog lacked its own primary key

**Found by** an independent test of the fixes of partitions, by a model.

**Symptom.** The rows were right, but the subscriber's partition had no primary key, and `verify --schema` succeeded.

**Cause.** A Copy entry adds the keys of members after its last row. `changedTable.members` kept the name of the attachment, so `AddKeys` found no table, or another one that had taken the name.

**Fix.** A later change of the root gives its members their new table names, as it already did for their columns.

**Test.** `failover/renamed_partition_lacks_primary_key.sh`, with the variant `reuse`.
