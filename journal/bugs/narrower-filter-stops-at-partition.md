# A narrower row filter stopped at a replicated partition

**Found by** an independent test of application migrations, by a model (`applications/narrower_filter_blocks_partitioned_subscriber`).

**Symptom.** When a root's filter lost a region, the copy stopped with "a partition that only the subscriber has", although the publisher had it.

**Cause.** `listLocalPartitions` took rows outside the bounds in the copy's definition as local, but that omits the partitions which the filter excludes.

**Fix.** The plan tells whether the table has a row filter. If so, only the records of accepted partitions decide.

**Rejected.** Sending the omitted bounds would show a subscriber values outside its slice.

**Test.** "narrower filter empties a partition that the subscription has filled" in `testbed/compat/testdata/local_partitions.txt`.

**Cost.** One field in the copy's plan. In a filtered table, the bounds no longer protect local rows of an accepted partition, including one that an upgrade has wrongly accepted.
