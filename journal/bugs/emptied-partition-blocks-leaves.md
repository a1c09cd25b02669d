# An emptied partition blocked the switch from a published root to its leaves

**Found by** an independent test of random histories, by a model (`records/emptied_partition_blocks_switch_to_leaves`).

**Symptom.** After a partition was dropped below a published root, disabling `publish_via_partition_root` stopped with "violates partition constraint",
without repair SQL, or with "its range overlaps".

**Cause.** The subscriber's emptied partition stays attached and receives the later rows of its range, which the publisher stores in the default partition
or in a successor. No change of the switch names it as a former partition.

**Fix.** A parent that enters the slice detaches such partitions if it has a default partition or lacks a listed one. Kept partitions stay. If the rows have
subscriber-only values, the subscription stops with the detachment as repair SQL. If a foreign key references them, it stops and names that cause; the first version
deferred the detachment until after the copy (`trees/referenced_emptied_partition_blocks_switch_to_leaves`).

**Rejected.** Treating the history as unknown, as a `resync` does. That also detaches a partition whose range only the subscriber uses, and hides subscriber-only values.

**Test.** `testbed/compat/testdata/entering_partitions.txt`.

**Cost.** With `schema_changes = "none"`, or an applier that does not own the parent, such a switch stops with repair SQL even if the partition is still empty.
So does one during which the publisher changes a row of that partition.

**Regression.** At first, rows that the subscriber had inserted into the partition silently left the parent with it (`trees/switch_to_leaves_detaches_loaded_partition`, from an
independent test of this fix, by a model). The entry now stops, with the detachment as repair SQL, unless the parent has each of those rows again after the copy.
A record of their writer was rejected, because it would cost a statement in each transaction on a root with an emptied partition.
