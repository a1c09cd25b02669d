# Open: three workloads exceed the memory bounds

Found by an independent test, by a model: `guards/subtransactions_exceed_relay_memory`, `guards/unpublished_tables_exceed_relay_memory`,
`known/copy_of_large_rows_exceeds_memory_bound`.

**Symptom.** A relay exceeds its bound with 36 million open subtransactions, with 20,000 tables of 100 columns, or in a copy of 8 tables with rows of
100 MiB. In the last case, so does the applier.

**Cause.** The XIDs of subtransactions, the catalog mirror and the rows of concurrent ranges are outside the budgets.

**Not fixed; nothing was tried.**
