# One locked sequence kept all others from following

**Found by** an independent test, by a model (`public/locked_sequence_stops_other_sequences`).

**Symptom.** While a prepared `TRUNCATE ... RESTART IDENTITY` awaited its verdict, no sequence followed.

**Cause.** The relay read all sequences in one statement, which one lock timeout failed.

**Fix.** After a lock timeout it repeats the statement, and reports the sequences that `pg_locks` shows as locked as unreadable. `promote` therefore still fails for them.

**Test.** The scenario "a locked sequence does not stop the others".

**Cost.** One read of `pg_locks` for each request while a sequence is locked.
