# A copy became visible without the GID of a transaction in doubt

**Found by** an independent test of the promises, by a model. Release 0.3.0 does not have it.

**Symptom.** For about 60 ms after a first copy, a reader saw commits that follow a PREPARE, and `pg_prepared_xacts` lacked its GID.

**Cause.** The Copy entry prepared the transaction before its own commit, but recorded it as released, and left it to the next session to adopt. Since release 0.4.0, recovery
rolls back a released transaction that it finds prepared, because a crash of the subscriber can have restored that transaction without its rows.
Every kind of copy had the gap, except `resync --table` of an unchanged slice, which keeps its transactions prepared.

**Fix.** The record of the Copy entry tracks the transactions that were prepared for it. They then have the same proofs after a crash as any other.
Because recovery rolls back what a failed Copy entry has prepared, a copy for a wider filter no longer needs to be an exception.

**Limit, with its proof.** Let T be in doubt and update a copied row, and let the copy contain a commit C that follows T's PREPARE. T can update only a committed row, so a commit of that row precedes T's PREPARE on the subscriber.
By P2 that commit has the whole copy, and so C. PostgreSQL has no atomic commit of one transaction with the PREPARE of another, so C is committed while the GID is absent. A trigger of T can read any copied row, and has the same order.
These ways to hide or avoid that interval fail, by reading:

| Option | Why it fails |
|---|---|
| Lock the readers out | Only `ACCESS EXCLUSIVE` excludes readers. In another session it excludes T too. In T's session it stays with the prepared transaction until the verdict. |
| Queue an `ACCESS EXCLUSIVE` request behind T's lock, so that new readers wait | It needs one connection for each T, does not stop a reader that already has its lock, and ends with the applier's connection, while the copy stays committed. |
| Prepare T in the staging table, and swap afterwards | `RENAME`, `ATTACH PARTITION` and `INHERIT` need `ACCESS EXCLUSIVE` on that table, which conflicts with the lock of the prepared T. |
| Commit only T's rows first | That state is no prefix of the commit order (P2). |
| Copy at a position before T's PREPARE | PostgreSQL exports no past snapshot, and WAL lacks the old rows that would undo C. |
| Wait until the change log has the verdicts of all such transactions | That satisfies P3, but a verdict can take minutes or never come, and the subscriber would meanwhile have neither the rows nor the GID. |

These transactions are prepared before any further entry. The record that commits with the copy lists them in `PreparesToResend`, so the position never appears without that list, even after a crash.
While the list has an element, the state is `copying`, and `wait` and `verify` do not succeed for any LSN. `applied_lsn` is that of the visible rows. A scenario holds the interval open with a trigger, and checks the state and `wait`.

**Test.** `testbed/compat/testdata/prepared_at_copy.txt` compares the XID of the prepared transaction with that of a copied row, for five kinds of copy. All five fail without the fix.
The simulation now prepares transactions in a Copy entry too.

**Independent test** (by a model). A reader polled a later commit, the GID, and a table that received 100 commits a second. The transaction in doubt wrote that table too, and either updated a copied row or
inserted into a table with a trigger. In 0.3.0, 0.4.0 and this version alike, the GID followed a first copy or that of an added table by 0.1 to 0.7 s on a busy machine, and no further commit became visible meanwhile.
`resync --table` had no such interval. A full `resync`, which rolls the transaction back at its start, had one in all three. The manual now says what readers see.
