# A failover restored the staged rows of a dropped partition

**Found by** an independent test of open leads, by a model (`leads/failover_restores_staged_rows_of_dropped_partition`).

**Symptom.** The subscriber failed over to a lagging standby just after the applier had deleted the staged rows of a dropped
partition. The copy installed those rows.

**Cause.** That deletion changed nothing that `isStoredAs` compared.

**Fix.** It also removes the partition from `copy_tables.scan_ids`, and a table is finished only if its plan has every stored scan.

**Test.** `TestStagingWithScanOfRemovedPartitionIsNotFinished`, and the script for the failover itself.

**Cost.** None.
