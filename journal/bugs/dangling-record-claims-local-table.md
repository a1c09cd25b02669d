# The record of a dropped table identified a local one

**Found by** an independent test of open leads, by a model (`leads/dangling_record_hands_local_table_to_publisher`).

**Symptom.** After a dump and restore, a local table had the OID of a dropped replicated one. It counted as retired, and a new table of the publisher
with its name deleted its rows.

**Cause.** The records of a dropped table stayed, and pg_dump writes such a `regclass` as a number.

**Fix.** The periodic check of table files deletes the records of dropped tables and types. For a table that is dropped while no applier runs, a
restored retirement no longer permits deleting any row (returning-table-loses-local-rows.md).

**Test.** The script, which needs a second cluster.

**Cost.** One more query in that check.
