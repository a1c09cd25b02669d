# The record of a retired index failed a restore

**Found by** a model, which looked for [another bug's](resync-misses-definitions.md) mistake elsewhere.

**Symptom.** Once the publisher had dropped a non-unique index that the subscriber kept, a restore of the subscriber's dump rejected all rows of `pgfanout.owned_objects`.
Release 0.3.0 has that bug too.

**Cause.** The record named the index as a `regclass`. A restore loads the rows before it creates indexes.

**Fix.** The new table `pgfanout.retired_indexes` has plain OIDs, and its migration moves the existing records.

**Test.** `columns/restore_fails_at_record_of_retired_index`, also with `VARIANT=upgrade`.

**Cost.** A restored subscriber takes such an index for its own.

**Limit.** An earlier dump still has the record.
