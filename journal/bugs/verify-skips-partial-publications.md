# Verify succeeded without comparing a table

**Found by.** An independent test of the operator's tools, by a model (`known/verify_skips_table_without_truncate`,
`operator/verify_succeeds_on_stopped_subscription`).

**Symptom.** If a publication omitted any action, `verify` and `repair` exited with 0 although rows were missing or the subscription was in conflict.

**Cause.** Such a table was skipped, and a skip counted as success.

**Fix.** The table is compared, and a row is a difference unless an omitted action explains it. A missing row that an omitted UPDATE may explain is
undecided. A stopped subscription succeeds only without any pending entry.

**Test.** `TestVerifyAndRepairCompareWhatOmittedActionsCannotExplain`.

**Cost.** `verify` and `repair` now scan those tables.
