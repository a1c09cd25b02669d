# A PREPARE that was sent again followed a later publication

**Found by** independent tests of crash recovery and of failovers, by a model (`core/replaced_prepare_follows_later_publication`, `ledger/resent_prepare_follows_copy_of_other_table`, `ledger/resent_prepare_gains_unpublished_delete`, `ledger/prepared_removal_splits_other_prepared`).

**Symptom.** `publish` changed, or a table left the publication, while a transaction was in doubt. Prepared again after a crash or for a copy, it committed other changes than it would have otherwise.

**Cause.** The relay filtered it by the publications at the stream's position. Most changes of a publication require a copy, which prepares the transaction anew. A change of actions or the removal of a table does not.

**Fix.** While a PREPARE is unresolved, the applier records the position of each table's copy and departure, and sends those with its stream request.

- For a table that is not fully published, the entry has the actions at its PREPARE, or at that table's last copy if that is later.
- It keeps its rows of a table that has left since, with the filters and columns of the departure, under the name that the subscriber's table has now. A type that a published column shares has its present version. That excludes a table that awaited its first copy then, or that the subscriber has dropped or given to another subscription.
- A publication that is missing at the position, as during a rename, does not stop an entry that had it at its PREPARE.
- A paused copy applies the same rules to each transaction whose verdict it passes, unless that transaction alters a publication itself. The filter notes the departures within the pause.
- Such a transaction records its XID, so that `pgfanout.has_later_rows` does not take its rows for local ones when the table returns.

**Rejected.**

- The union of both sets of actions, which needs no position: a `resync` could then not avoid a DELETE that stops the subscription.
- One position for the last copy of any table, which was the first fix. The copy of another table then changed the transaction.
- Leaving a transaction that commits with a copy to the publications at its commit, as with `two_phase = false`. Any pause then removed rows that the subscriber had already prepared.
- The name and the types of the departure, which the first version used. An independent test of it, by a model, got the rows into a new table of that name, and a label into its successor (`resend/resent_rows_of_departed_table_enter_its_successor`, `resend/resent_rows_of_departed_table_use_former_type`).
- Deriving the departed tables from the publications at the PREPARE. Those do not show whether the subscriber had received the table's rows.

**Wrong guess.** That an LSN identifies a verdict within a pause. A heartbeat can have the same one, which made `ledger/prepared_removal_splits_other_prepared` fail in some runs.

**Test.** `testbed/compat/testdata/resent_prepares.txt`, and the scripts.

**Cost.** Two tables in the store, one field in the stream request, and a second read of the log near the resent entries. A local change of a retired table can now conflict with such a transaction; repairing the row or dropping the table resumes it.
