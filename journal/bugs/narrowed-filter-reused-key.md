# A copy for a narrower filter gave a deleted row's local values to a new one

Found by an independent test of copies, by a model: `copies/narrowed_filter_moves_local_values`.

**Symptom.** A row outside the new filter was deleted, and its key reused inside it, while the stream was paused.

**Cause.** Keys were tracked through the last filter only, but the subscriber still stored the rows of the earlier one.

**Fix.** A DELETE or key change that the narrower filter rejects also releases its key.

**Test.** `copy for a narrower filter gives no local value to a new row with a reused key` in `testbed/compat/testdata/omitted_changes.txt`.

**Cost.** None.

A first attempt tracked keys through the union of both filters. A row that left the slice and returned then kept its values, against three existing scenarios.
