# A transaction that was prepared again lacked its rows of a retired table

**Found by** the author of the earlier fix, a model (`resend/resent_prepare_omits_retired_table_with_altered_type`). Reading and testing this fix found the last two causes.

**Symptom.** A table left the publication while a transaction was in doubt. Prepared again, or committed with a copy, that silently lacked its rows of the table. In the last case they entered the table's successor.

| Cause | Fix |
|---|---|
| The relay omitted the table if a type had changed that no published column used. | It reads the table's versions since the departure. Each column has its type as of the last time that the slice used it. If that used only a part of a nested type, the subscription stops, and `resync --table` continues without the rows. |
| It omitted the table if its name was reused in the pause that passed the verdict. | The applier finds the retired table by the publisher's OID, in the copy's transaction. |
| A departure within a pause was recorded at the start of the pause, and that of a table with a pending copy not at all. | The Copy entry lists the exact positions. A table with a widened filter or column list is recorded too. |
| A retired table that stays for its successor, as one with grants does, kept the transaction's uncommitted rows. | The applier locks it, which releases the transaction. The table with the saved rows then takes the publisher's OID. Under `schema_changes = "all"` none are saved, so the rows are omitted, or a pause that passes the verdict stops for `resync --table`. |

**Wrong guess.** That the subscriber does not follow the type changes of a table that awaits a copy. It does.

**Test.** The scenarios "resent rows ..." in `testbed/compat/testdata/resent_prepares.txt`, and the script.

**Cost.** One list in the Copy entry, and a read of the log since the departure if a type has changed.
