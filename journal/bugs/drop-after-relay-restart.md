# `drop` without a `dsn` left prepared transactions after a relay's restart

**Found by** an independent test of the commands' fixes, by a model (`commands/drop_without_dsn_after_relay_restart`).

**Symptom.** It exited with 0, and the subscriber's prepared transaction kept its locks.

**Cause.** A count of 0 was taken as proof, although a restarted relay has no report of the applier.

**Fix.** Without a report, `drop` reads the slice from the slot's `restart_lsn`, and refuses at the first PREPARE whose verdict is not confirmed.

**Rejected.** `restart_lsn < confirmed_lsn` as the sign: the stored slot lags the applier. A refusal whenever the report is absent: the runbook
drops a slot through a relay that has no log yet. That case, and a lost slot without a report, still get only the warning.

**Test.** `TestDropWithoutADSNRefusesPreparedTransactions`.

**Cost.** That `drop` reads the retained log up to the first such PREPARE, and needs the operator's credential or `--force`.

**Regression:** An independent test of the operator's procedures, by a model (`drop_refuses_one_phase_slot`), found that the search also refused a slot with
`two_phase = false`, whose subscriber prepares nothing. It now omits such a slot. That script is the test, because a port to Go passed without the fix.
