# `VACUUM (FULL, ANALYZE)` of an emptied queue counted as TRUNCATE

**Found by** an independent test of applications, by a model (`applications/vacuum_full_analyze_of_queue_blocks`). Release 0.3.0 does not have it.

**Symptom.** The subscription was `blocked` although no row was missing, if the subscriber ran that command just after the stream had emptied the table.

**Cause.** An empty new file was accepted only if no `ANALYZE` had run since the last check, because that erases the sign of a `TRUNCATE`.

**Fix.** It is also accepted if the stream has deleted from the table since that check, and the numbers of its index files are not those of a `TRUNCATE`.

**Failed attempt.** A [comparison with the publisher](refilled-table-unnoticed.md) decided it, and was undone.

**Cost.** A `TRUNCATE` and `ANALYZE` of such a table go unnoticed if other sessions take several OIDs within the `TRUNCATE`.
An independent test of this fix, by a model, showed that so do a `TRUNCATE` and `VACUUM (FULL, ANALYZE)` directly after a replicated DELETE, as in release 0.3.0
(`returns/vacuum_full_hides_truncate_after_delete`, which is expected to fail). Both cases leave the same state. The fix stays, because the false stop needed only routine maintenance.

**Test.** The script. `VARIANT=keyless` is expected to fail: without an index, both commands leave the same state.

**Closed** by [a proof or a copy](../decisions/changed-files.md), which replaces the rules above.
