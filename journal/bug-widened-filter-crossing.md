# A row that crossed the earlier filter during a widening copy lost its local values, or stopped the stream

Found by an independent test of copies, by a model: `copies/widened_filter_erases_local_values`, `copies/removed_filter_stops_on_toast_value`.

**Symptom.** An UPDATE within the new filter deleted the row until the copy, or stopped for a missing TOAST value.

**Cause.** The earlier filter stays in force until the copy commits.

**Fix.** An UPDATE that leaves only the earlier filter, and any change that fails under it, pause the stream for the pending copy.

**Test.** `row crosses the earlier filter while the copy for a wider one is pending` in `testbed/compat/testdata/omitted_changes.txt`.

**Cost.** That pause, also for tables without subscriber-only columns.
