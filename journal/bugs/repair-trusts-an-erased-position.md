# Repair trusted a position of an erased history

**Found by.** An independent test of the operator's tools, by a model (`operator/repair_repeats_commits_before_rewind`).

**Symptom.** After an asynchronous failover, `repair` inserted the rows of commits that the stopped applier then applied again.

**Cause.** It compared only the LSN with the end of the change log.

**Fix.** A relay that follows the connected publisher must admit the position as it would for an applier, and the command reads only that relay's log.

**Test.** The script, which needs a failover.

**Cost.** After such a failover, the applier must run before `repair` can.
