# A new partition got the former type of a column

**Found by** an independent test of schema changes, by a model (`schema/new_partition_gets_former_column_type`).

**Symptom.** One transaction changed a column's type and created a partition beside a default partition. Its rows were a false conflict.

**Cause.** The partition was created like its parent before that was converted, and attached only afterwards.

**Fix.** The conversions of the existing tables now precede the creation of partitions.

**Test.** A scenario in `testbed/compat/testdata/partition_stalls.txt`.

**Cost.** None.
