# Another client's GID stopped the applier

**Found by** an independent test of encodings, by a model (`encodings/foreign_gid_stops_applier`).

**Symptom.** An applier for a LATIN1 publisher did not start while its subscriber had a prepared transaction with a Cyrillic GID.

**Cause.** It read every GID of `pg_prepared_xacts` in the publisher's encoding.

**Fix.** It identifies its transactions by their XIDs and locks, and then reads only their GIDs. So does `status`.

**Test.** The script.

**Cost.** One more query for each listing of prepared transactions.
