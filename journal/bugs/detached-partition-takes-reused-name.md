# A detached partition was taken for the dropped one whose name it got

**Found by** an independent test of clients, by a model.

**Symptom.** One transaction dropped a partition, detached another and gave it that name. The subscription stopped at a false conflict.

**Cause.** Any partition with the new name counted as the detached one.

**Fix.** A partition that the same message removes or renames releases the name instead.

**Test.** Scenarios in `testbed/compat/testdata/local_rows.txt`.

**Cost.** None.

**Scripts** of the later independent tests, by models: `clients/detached_partition_with_reused_name_conflicts`.
