# A row that crossed the earlier filter during a widening copy lost its local values, or stopped the stream

Found by an independent test of copies, by a model: `copies/widened_filter_erases_local_values`, `copies/removed_filter_stops_on_toast_value`.

**Symptom.** An UPDATE within the new filter deleted the row until the copy, or stopped for a missing TOAST value.

**Cause.** The earlier filter stays in force until the copy commits.

**Fix.** An UPDATE that leaves only the earlier filter, and any change that fails under it, pause the stream for the pending copy.

**Test.** `row crosses the earlier filter while the copy for a wider one is pending` in `testbed/compat/testdata/omitted_changes.txt`.

**Cost.** That pause, also for tables without subscriber-only columns.

## A transaction that was prepared before the widening

Found by reading the fix, by a model: `prepared_filter_crossing_loses_local_values`.

**Symptom.** The subscriber had prepared the UPDATE as a DELETE. A verdict before the copy committed that, and the copy inserted the row without its local values.

**Fix.** While the earlier filter is in force, the verdict of a transaction that was prepared before the widening and changed the table reads its Prepare
entry. If an UPDATE there leaves only the earlier filter, or the log lacks the entry, the verdict pauses the stream, and its outcome commits with the copy.

**Rejected.** Pausing at each such verdict without reading: a busy publisher always has one, so every widening would pause.

**Test.** `prepared row crosses the filter before it is widened`.

**Cost.** One read of each such Prepare entry, and that pause.
