# A resync deletes kept rows after the publisher's restore

**Found by** an independent test of regressions, by a model.

**Symptom.** The subscriber had kept the rows of a dropped partition. After a restore of the publisher's tables in the same cluster, the resync silently deleted them.
It does so without a restore if they were kept because the publication omits `delete`, for which the manual also promises a stop. Release 0.3.0 does the same.

**Cause.** `requireNoKeptRows` skips a table that is still bound to the former OID, and examines none unless `removed_partitions` is `"keep"`.

**State.** Open. Detach the partition on the subscriber first.

**Test.** `testbed/bugs/partitions/resync_deletes_kept_rows_of_root_with_other_oid.sh`, with the variant `no_delete`.
