# A PREPARE that was sent again followed a later publication

**Found by** an independent test of crash recovery, by a model (`core/replaced_prepare_follows_later_publication`).

**Symptom.** `publish` changed while a transaction was in doubt. Prepared again after a crash, it committed other changes than it would have without the crash.

**Cause.** The relay filtered it by the publications at the stream's position. Most changes of a publication require a copy, which prepares the transaction anew. A change of actions or the removal of a table does not.

**Fix.** For a table that is not fully published, such an entry has the actions at its PREPARE, or at the subscriber's last copy if that is later. The stream request has that copy's position.

**Rejected.** The union of both sets of actions, which needs no position: a `resync` could then not avoid a DELETE that stops the subscription.

**Test.** `testbed/compat/testdata/resent_prepares.txt`.

**Cost.** One field in the stream request, and for such tables a second read of the log near the resent entries.

**Open.** The entry still lacks the rows of a table that has left the publication, as its commit does with `two_phase = false`. The script shows that. Sending them was examined but not implemented: the subscriber's owner may have dropped, altered or written the retired table, and `pgfanout.has_later_rows` would take the new rows for local ones and refuse the table's return. The applier would have to omit the rows in the first cases, and record its XID with the retirement.
