# A prepared transaction committed with the rows of an earlier slice

Found by independent tests of the decoder and of schema changes, by a model: `decoder/prepared_new_table_ignores_slice_change`,
`decoder/prepared_transaction_ignores_own_publication_change`, `schema/prepared_detach_loses_rows`.

**Symptom.** With `two_phase`, rows outside a new filter stayed, the rows of a detached partition were lost, and a table that had left the slice was
truncated. Nothing reported that.

**Cause.** A Prepare entry is filtered by the committed publications. Only a copy of a committed table made the subscriber prepare it again, so
nothing covered the transaction's own changes of publications, or the tables that it creates or moves.

**Fix.** A verdict with a Schema message compares, for each table that the transaction wrote or altered, the target, columns, actions and filters at
its commit with those under every state since its PREPARE, because it can have been prepared again under any of them. At a difference, or if the log
lacks those states, it pauses the stream for a copy of no table, which delivers the transaction as an ordinary one.

**Test.** `testbed/compat/testdata/prepared_slices.txt`.

**Cost.** Such a transaction is rolled back on the subscriber and commits with the copy. If the publications changed or the stream restarted since a
PREPARE with DDL, its verdict reads the log since then.

A digest in `pgfanout.prepared_changes` was rejected, because it has no row for a table that the PREPARE omitted.
