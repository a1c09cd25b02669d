# Verify hid extra rows and rounded values

**Found by.** An independent test of the operator's tools, by a model (`operator/verify_ignores_extra_rows_beside_disabled_subscription`,
`tools/verify_accepts_rounded_values`).

**Symptom.** `verify` called extra rows kept beside a disabled built-in subscription without a slot, and called rows equal after a column of the
subscriber was narrowed.

**Cause.** Any built-in subscription counted as a writer. The publisher's value was cast to the subscriber's type even if that rounds.

**Fix.** Only a subscription that can continue is a writer, and a column of another type must pass the applier's check.

**Test.** `TestVerifyFindsExtraRowsBesideAFormerBuiltInSubscription`, and the scenario "verify refuses a column that has rounded its values".

**Cost.** None.
