# A view stayed dropped if its repair SQL ran after the start of an attempt

**Found by** one run of the scenario "restored subscriber regains a view after a rollback" on a loaded machine.

**Symptom.** Repair SQL had dropped a view for a prepared type change. The publisher rolled that back, and the view did not return until the applier's next session.

**Cause.** A session looked for saved objects only at its start. The repair SQL had committed between that and the session's DDL.

**Fix.** The monitor looks for them with each check of the tables, and starts a new session if none is restoring them.

**Test.** "a view returns if its repair SQL runs after the rollback" in `restored_subscribers.txt`.

**Cost.** One small query a second.
