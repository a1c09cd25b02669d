# A copy repeated or emptied the rows of a partition that one transaction had loaded

Found by an independent test of copies, by a model: `copies/copy_misreads_partition_loaded_in_one_transaction`.

**Symptom.** A keyless root had a rewritten row twice, and NULL instead of an added column's default.

**Cause.** The Copy entry replays the missing commits through a fixed filter, which ignores refills and Fill messages, and the entry counted as an
empty partition.

**Fix.** The table's copy restarts if a missing transaction fills a new partition and then rewrites it, adds a column to it, or removes rows from the
default partition.

**Test.** `staged keyless roots gain partitions that were loaded and altered` in `testbed/compat/testdata/changes_after_staging.txt`.

**Cost.** That restart.
