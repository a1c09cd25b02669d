# The tables of an ordinary owner were no longer swapped

**Found by** `TestSwapKeepsDefinitionAndShowsAllRowsOrNone`, before a release.

**Symptom.** Once all tables of less privileged owners were confined, their first copy inserted the staged rows instead of swapping the table.

**Cause.** A confined table was never staged with its own definition, because the applier's role writes the staging table.

**Fix.** It is, unless that definition has or can gain code. The staging table itself is checked again, because the owner can alter the table in
between. Indexes with user-defined operators or domains are not rebuilt.

**Test.** That test.

**Cost.** Two queries for each such table.
