# Two coordinators with copies of one decision log split payments

**Found by** an independent test of the freight setup, by a model (`freight/duplicate_coordinator_splits_payments`).

**Symptom.** Both ran, and each rolled back the other's payments as orphans, some after their other half was committed.

**Cause.** Only the local directory was locked, and the absence of a commit record counted as proof of a rollback, although the
log may be an outdated copy.

**Fix.** Each run claims a row of `coordinator_runs` on the ledger and terminates the other runs' backends; their next connection
makes them exit. An orphan is committed if the other participant has its row. The publisher's half is ended first, because a
superseded run can still reach the publisher.

**Rejected.** An advisory lock ends with a restart of the server, and does not protect against a spare that starts from an old
copy after the first coordinator has died. A fence table on the publisher would be replicated.

**Test.** `TestCoordinatorOnCopiedLogSupersedesTheFirst`, `TestOutdatedDecisionLogFollowsTheOtherParticipant`.

**Cost.** A new table on the ledger. Recovery needs both participants, whereas it used to end the transactions of one while the
other was down.
