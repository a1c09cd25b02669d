# accept_table did not accept a replaced table

**Found by** an independent test of copies, by a model (`staging/accept_table_refuses_replaced_table`).

**Symptom.** The runbook's remedy left the subscription `blocked` after a table was created again.

**Cause.** The check considered only the accepted tables that were already recorded as replicated.

**Fix.** It first records an accepted table that has the name of a replicated one.

**Test.** "accept_table accepts a table that was created again" in `testbed/compat/testdata/lost_rows.txt`.

**Cost.** None.
