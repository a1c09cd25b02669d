# The coordinator's recovery selected payments by name

**Found by** an independent test of the freight setup, by a model (`freight/coordinator_recovery_ignores_other_name`,
`freight/two_coordinators_block_each_recovery`).

**Symptom.** `--recover-only` without the earlier `--name` resolved nothing and exited with 0. Two coordinators of one name each
refused to recover because of the other's payments.

**Cause.** Recovery listed the GIDs with the present name, and refused a foreign one before it ended its own.

**Fix.** It lists the GIDs that have the decision log's ID, ends them, and only then refuses a foreign payment of its name.

**Test.** `TestRecoveryEndsPaymentsOfAnEarlierName`, `TestForeignPaymentDoesNotPreventRecoveryOfOwn`.

**Cost.** None.
