# A repartitioning crashed the applier

**Found by** an independent test of schema changes, by a model (`schema/repartitioning_crashes_applier`).

**Symptom.** One transaction dropped a table, gave its name to a partitioned successor and attached a table. The applier panicked at every start.

**Cause.** `reuseTable` turns a rename into a change without `Before`, but kept its `Members`, which are defined only with one.

**Fix.** It removes them too.

**Test.** The scenario "partitioned successor reuses a table and gains a partition in one transaction".

**Cost.** None.
