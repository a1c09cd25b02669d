# Three workloads exceeded the memory bounds

Found by an independent test, by a model.

## Subtransactions

**Symptom.** `guards/subtransactions_exceed_relay_memory`: a relay exceeded 512 MiB with 36 million open subtransactions.

**Cause.** The table that maps their XIDs to transactions, and its copy in each checkpoint, were outside the budget. WAL does not show that one was released.

**Fix.** Above 32,768 pages (17 MiB), the XIDs move to a buffer of their transaction, which spills like its rows. A record of an evicted one reads it back.

**Rejected.** A denser table would only have changed the factor.

**Test.** `TestSubtransactionsHaveBoundedMemory`, and `TestRandomTransactions`, which also decodes with an eviction at each subtransaction. The script's peak was 329 MiB.

**Cost.** The decoder's checkpoint is version 5. A COMMIT or PREPARE record still needs 4 bytes for each of its subtransactions twice, like a large row.

## Large rows in a copy

**Symptom.** `known/copy_of_large_rows_exceeds_memory_bound`: both processes exceeded their bounds in a copy of 8 tables with rows of 100 MiB.

**Cause.** Each range held its row outside the budget for large rows, and each of the applier's writers kept a reference to its last one.

**Fix.** The relay diverts a large row from the driver into a file, converts it under a reservation, and spools the result, so neither a slow publisher nor a slow
subscriber holds the budget. The applier reserves before it allocates a large payload.

**Rejected.** Reserving in the driver's callback comes after its allocation, and the driver keeps that buffer until the next row.

**Test.** The script, whose peaks were 250 MiB for the relay and 259 MiB for the applier. `TestCopyDeliversLargeRowsBetweenSmallOnes` checks the contents.

**Cost.** Rows from 4 MiB on are written to the relay's disk twice, and those from 32 MiB on pass one at a time.

## Unpublished tables (reduced, not bounded)

**Symptom.** `guards/unpublished_tables_exceed_relay_memory`: a relay used 872 MiB with 20,000 tables of 100 columns.

**Cause.** Each column had a catalog row, a summary of its tuple and two descriptors in memory, and the page images of a `VACUUM` stayed uncompressed until a checkpoint.

**Fix.** The attribute rows of a table are compressed between its changes, and so are summaries and page images. Only a table that is written gets the
descriptors for decoding. The script's peak fell to 396 MiB.

**Test.** The script. The random tests of the mirror compare it with the server's catalog.

**Open.** Memory still grows with the number of columns: `wide_unpublished_tables_exceed_relay_memory`. The schema state has a descriptor of every table, because
any can be published by the next commit, and readers of the log must then know it without the mirror. A bound needs a log format in which an unpublished table has none.

**A further attempt failed.** A heap profile of that script (4.5 million columns) had 577 MiB live, of which 350 MiB were attribute rows that a load packed only at its end.
They are now packed as they are read, and the process's peak is 566 MiB, still above the bound. What remains all grows with the catalog: descriptors (145 MiB), packed rows
and pages (100 MiB), and the buffers of a checkpoint (180 MiB). Allocating the checkpoint once left the peak at 569 MiB, and was removed. That build needed 1,153 MiB for half
as many columns with long names (`VARIANT=long_names`). A bound therefore also needs the mirror on disk, and a checkpoint and a segment's first block that are read and written in parts.
Sharing equal column lists would let the script pass without bounding anything, and was not built.

**The checkpoint's buffer is gone.** A checkpoint now refers to the mirror's compressed rows and pages, and is written from those, in the same format. That script's peak fell to 464 MiB, and was 475 MiB after a restart.
This is still no bound: with long names the peak is 857 MiB, so that variant stays open. These runs had a longer timeout for the first copy, because the machine was overloaded.
