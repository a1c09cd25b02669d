# A copy became visible without the GID of a transaction in doubt

**Found by** an independent test of the promises, by a model. Release 0.3.0 does not have it.

**Symptom.** For about 60 ms after a first copy, a reader saw commits that follow a PREPARE, and `pg_prepared_xacts` lacked its GID.

**Cause.** The Copy entry prepared the transaction before its own commit, but recorded it as released, and left it to the next session to adopt. Since release 0.4.0, recovery
rolls back a released transaction that it finds prepared, because a crash of the subscriber can have restored that transaction without its rows.
Every kind of copy had the gap, except `resync --table` of an unchanged slice, which keeps its transactions prepared.

**Fix.** The record of the Copy entry tracks the transactions that were prepared for it. They then have the same proofs after a crash as any other.
Because recovery rolls back what a failed Copy entry has prepared, a copy for a wider filter no longer needs to be an exception.

**Limit.** A transaction that updates or deletes a copied row cannot be prepared before that row has committed, and the row cannot commit without the later commits that the snapshot has (P2).
No lock hides the interval: the only mode that excludes readers would stay with the prepared transaction. The copy could wait for the verdicts of such transactions, but one that is never
resolved would then prevent it. These transactions are prepared before any further entry, as before.

**Test.** `testbed/compat/testdata/prepared_at_copy.txt` compares the XID of the prepared transaction with that of a copied row, for five kinds of copy. All five fail without the fix.
The simulation now prepares transactions in a Copy entry too.

**Independent test** (by a model). A reader polled a later commit, the GID, and a table that received 100 commits a second. The transaction in doubt wrote that table too, and either updated a copied row or
inserted into a table with a trigger. In 0.3.0, 0.4.0 and this version alike, the GID followed a first copy or that of an added table by 0.1 to 0.7 s on a busy machine, and no further commit became visible meanwhile.
`resync --table` had no such interval. A full `resync`, which rolls the transaction back at its start, had one in all three. The manual now says what readers see.
