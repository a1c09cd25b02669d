# The physical slot of a dropped database retained WAL

**Found by** an independent test of the operator's tools, by a model (`recreated_database_leaves_slot_retaining_wal`).

**Symptom.** After the runbook's steps for a re-created database, the former slot never advanced, and `uninstall` left it.

**Cause.** A slot's name has the database's OID, and only the present OID was ever searched.

**Fix.** A relay that has a slot drops those of its name whose database is gone, on every host. `uninstall` does so for the configured relays.

**Rejected.** Dropping every such slot with the prefix `pgfanout_`: a user's slot may have a name of that form.

**Test.** `TestReplacedDatabaseStallsRelay`.

**Cost.** One query for each host at a relay's start.
