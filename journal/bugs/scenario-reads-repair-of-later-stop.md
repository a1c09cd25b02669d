# A scenario's `repair` step could read the status of a later stop

**Found by** a run of the scenarios with a random delay after each stop, in "new expression stops a table that returns and a resync".

**Cause.** The test was wrong. It changes the subscriber between the stop and `repair`, which read the status again. If the applier's next attempt came first, it rightly stopped for another cause, without repair SQL.

**Fix.** `repair` runs the SQL that the stop's own status had, as an operator does, and fails if that had none.

**Test.** All scenarios with a stop, also with such delays.
