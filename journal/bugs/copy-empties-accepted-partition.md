# Beside a default partition, a copy deleted the subscriber's rows in an accepted partition

**Finder.** A review of the cost of 9fe26f51, by a model. Release 0.3.0 deletes those rows too.

**Symptom.** One replicated row reached the subscriber's archive partition, or the operator accepted it. The subscriber then loaded it, and the next automatic copy deleted that load.

**Cause.** A copy could not tell such a row from one that the publisher had deleted while the stream was paused. To avoid a false stop, it took all of them for replicated.

**Fix.** The publisher's explicit bounds decide again. For such a table the relay also reports the keys that the paused stream deletes or changes, and only those rows may be missing from the copy.

**Rejected.** Repeating each DELETE on the subscriber, as for subscriber-only columns, would cost a statement for each row.

**Cost.** Two more passes over the paused log, for these tables only. Without proof the copy stops for `resync --table`: if neither the table nor its default partition has a key, its keys cannot be followed,
the publisher truncates a partition whose bound the subscriber cannot evaluate, or the list exceeds 1 MiB, which is about 100,000 integer keys.

**Regression.** An independent test, by a model, showed that stop without any local row (`ranges/copy_stops_at_replicated_rows_of_split_default`): after a rename of the root,
a `TRUNCATE`, or any UPDATE below a root without a key. A `TRUNCATE` now releases the rows within its bound, but only in accepted partitions, where a stream that is not
paused deletes them too. Below a root without a key, each UPDATE and DELETE of a default partition releases that partition's key within its bound.

**Limit.** `TRUNCATE`, a rewrite and the copy of a filtered table still treat an accepted partition like any replicated table.

**Test.** `testbed/bugs/partitions/copy_empties_accepted_partition.sh` and `testbed/compat/testdata/released_keys.txt`.
