# `resync --table` kept a transaction prepared under the former row filter

Found by an independent test of copies, by a model: `copies/resync_table_keeps_outdated_prepare`.

**Symptom.** After the documented remedy for a failing row filter, a transaction that was in doubt committed with the old filter's rows.

**Cause.** The Copy entry inferred a changed slice from the LSNs of the pending copies. A requested copy has none.

**Fix.** A transaction that wrote a copied table is also prepared again if any entry since its PREPARE changed that target.

**Test.** `requested copy prepares a transaction again under the corrected row filter` in `testbed/compat/testdata/prepared_slices.txt`.

**Cost.** None.
