# Two first copies claimed a table and its partition at once

**Found by** an independent test of open leads, by a model (`leads/concurrent_first_copies_delete_partition_rows`).

**Symptom.** Two subscriptions started together, one for a partitioned table and one for its partition. The later copy deleted the other's rows.

**Cause.** A claim locked only the table's own OID, so neither copy saw the other's uncommitted record.

**Fix.** A claim includes the OIDs of all partitions. Claiming the root instead would also serialize subscriptions that write sibling partitions.

**Test.** The script, which needs two appliers at exact steps of their copies.

**Cost.** None.
