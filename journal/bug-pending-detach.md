# Open: a partition stays in the slice while its DETACH CONCURRENTLY is unfinished

Found by an independent test of the decoder, by a model: `decoder/pending_detach_stays_in_slice`.

**Symptom.** After a canceled `DETACH PARTITION CONCURRENTLY`, the subscriber's root has that partition's rows, and receives its writes, until
`FINALIZE`.

**Cause.** The mirror ignores `pg_inherits.inhdetachpending`.

**Not fixed; no fix was built.** Removing the partition at the first step is right only for a subscriber that deletes its rows. The statement then
waits for transactions that still write it through the root, and a subscriber that keeps the rows would silently lose those commits in every ordinary
detach. WAL does not tell them from direct writes. A slice that depends on `removed_partitions` would need that setting in the decoder's choice of
published tables, in copies and in `verify`.
