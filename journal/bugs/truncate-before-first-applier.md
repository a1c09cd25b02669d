# A local `TRUNCATE` before the first applier went unnoticed

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A table was truncated after `adopt`, or after a dump and restore, and before an applier started. `wait` then succeeded without its rows.

**Cause.** `adopt` recorded no files, and the first check after a restore discarded the records.

**Fix.** `adopt` ends with a check of the files. After a restore, a table that had rows counts as truncated if a leaf has a new, empty file although its statistics show more inserts than deletes.
A restore that loaded no row of a table, or whose statistics a crash has erased, leaves no such proof; `verify` finds those rows.

**Rejected.** Trusting the restored `has_rows` alone. It is outdated if the stream emptied the table just before the dump, so a complete restore would stop.

**Test.** `adoption/truncate_before_first_applier_goes_unnoticed.sh`, with the variants `restore` and `intact`.

**Cost.** One check in `adopt`, and one more probe of each leaf after a parallel restore.

A [later fix](restore-without-rows-goes-unnoticed.md) covers a restore that loads no rows.

**Closed** by [a proof or a copy](../decisions/changed-files.md), which replaces the rules above.
