# A copy after `adopt` deleted the subscriber's own rows

**Found by** an independent test of the operator's tools, by a model (`tools/adopt_lets_copy_delete_local_rows`).

**Symptom.** A built-in subscription shared a table with 50 local rows. After `adopt`, a wider filter or a rewrite silently
deleted them.

**Cause.** `adopt` recorded every table as having only replicated rows, without evidence.

**Fix.** It compares the tables while the built-in subscription still runs. One that is not found equal is protected like a table
with unpublished deletes.

**Rejected.** Protecting every adopted table would stop ordinary copies. Comparing after the takeover would delay the subscriber
by a full scan.

**Test.** `TestAdoptProtectsOnlyTablesWithLocalRows`, which runs the remedy, and the script.

**Cost.** `adopt --from-subscription` reads the whole slice on both servers before the takeover.
