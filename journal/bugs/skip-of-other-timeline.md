# A skip discarded another transaction at the same LSN

**Found by** an independent test of leads, by a model (`leads/skip_discards_transaction_of_other_timeline`).

**Symptom.** After a failover had erased the transaction of a stop, `skip` discarded the one that the new timeline has at that LSN.

**Cause.** A skip named its transaction by LSN alone.

**Fix.** A stop and a skip also store the time of the entry, and both must match.

**Test.** `TestSkipMatchesOnlyTheStoppedEntry`, and the script.

**Cost.** None.
