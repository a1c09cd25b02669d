# Promote ignored the publisher's writers

**Found by.** An independent test of the operator's tools, by a model (`operator/promote_ignores_slow_writer`,
`operator/promote_with_subscription_credential_ignores_writes`).

**Symptom.** `promote` printed "ready for writes" beside a writer that committed once a second, and with only the subscription's credential beside any
writer.

**Cause.** It looked for commits during a few milliseconds, before its slow steps, and took a forbidden read of the log for success.

**Fix.** The last step before the promotion waits until the slice's last transaction is 3 s old, refuses open writers of tables without a row filter,
and has a relay admit the subscriber's anchor at the end of its log. A writer that pauses for longer, outside a transaction, cannot be told from one
that has stopped.

**Test.** `TestPromoteRefusesAnOpenWriterOfTheSlice` and `TestPromoteRefusesACommitDuringItsChecks`. The script remains the test for the credential,
because it needs a second user.

**Cost.** `promote` takes up to 3 s longer.

The same fix ends `tools/promote_accepts_position_below_log`, which another independent test found.

**Faults of the first fix.** An independent test of it, by a model (`commands/promote_ignores_open_writer_under_row_filter`), found these. An
open writer of a table with a row filter was ignored. `promote` now awaits its end, so that the change log shows whether it wrote the slice.
