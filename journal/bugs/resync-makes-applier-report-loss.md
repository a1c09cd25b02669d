# An applier reported a loss during `resync`

**Found by** an independent test of the commands, by a model, as a lead. It then showed in 3 of 60 consecutive runs of `resync`.

**Symptom.** The applier logged the state `lost` and advised `resync`, and then copied the slice.

**Cause.** It had read its state before the command's fence, and the relay refused that generation after the reset.

**Fix.** The command ends the session's connections before it resets the slot. A session that is refused as lost now restarts if its own connection has ended. A real loss recurs in the next session.

**Unchanged.** The applier still logs `disconnected` with SQLSTATE 57P01 when a command fences it. That is true, and the same error reports a shutdown or an administrator's `pg_terminate_backend`.
None of the 60 runs of `resync`, or of the 15 of `wait` between them, failed.

**Failed reproductions.** Pausing the applier, or its link to the subscriber, during the command. The script pauses its link to the relay.

**Test.** `commands/resync_makes_applier_report_loss.sh`.

**Cost.** One round trip before a loss is reported.
