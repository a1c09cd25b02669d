# A partition stayed in the slice while its DETACH CONCURRENTLY was unfinished

Found by an independent test of the decoder, by a model: `decoder/pending_detach_stays_in_slice`.

**Symptom.** After a canceled `DETACH PARTITION CONCURRENTLY`, the subscriber's root had that partition's rows, and received its writes, until `FINALIZE`.

**Cause.** The mirror ignored `pg_inherits.inhdetachpending`.

**Fix.** The log has that flag. Every filter and slice starts from a view of the log's state (`publication.ViewState`), in which the partition has no parent
from the statement's first transaction on. The usual removal follows, also in copies and in `verify`. If a transaction had been prepared with rows of the
partition in the root, its verdict holds the stream, and it is delivered without them.

A subscriber that keeps the partition's rows (`removed_partitions = "keep"`, no `delete`, or [as a table](concurrent-detach-loses-commit.md)) still follows the second transaction. Open transactions can
write the partition through the root until then, and WAL does not tell those rows from direct writes, so it receives both.

**Rejected.** Removing the partition at the first step for everyone: a subscriber that keeps the rows would silently lose those commits in an ordinary
detach. Suppressing the rows in the stream's filter alone would have left copies, parents and partitions that stay published wrong.

**Test.** The scenarios `pending detach ...` in `testbed/compat/testdata/unfinished_detach.txt`.

**Cost.** That hold. Schema messages have version 5 where they need it. A detach that an earlier release has logged as pending takes effect at `FINALIZE`.
