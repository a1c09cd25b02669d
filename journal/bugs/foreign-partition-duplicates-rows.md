# A foreign partition received rows twice

**Found by** an independent test of the applier, by a model (`applier/foreign_partition_duplicates_rows`).

**Symptom.** After a crash of the subscriber, the rows of a `postgres_fdw` partition existed twice.

**Cause.** The remote server commits before the position, and independently of it.

**Fix.** A table with a foreign partition is refused, like one with an unlogged partition.

**Test.** The scenario "foreign partition is refused".

**Cost.** That layout stops.

`TestEmptinessCheckHasNoTimeout` used a foreign partition to delay a scan, and now uses an index predicate.
