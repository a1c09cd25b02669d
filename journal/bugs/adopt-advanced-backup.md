# `adopt --lsn` accepted the fork of a backup that had advanced

**Found by** an independent test of the fixes to adoption and schema commands, by a model
(`adoption/adopt_trusts_fork_of_advanced_backup`).

**Symptom.** It advised and accepted the LSN of the promotion, although a subscription had applied commits since. Those were
applied twice.

**Cause.** The first fix for unproven LSNs took the timeline's fork for the position of the rows.

**Fix.** The fork counts only if the slice has no built-in subscription, no earlier adoption and no write in the statistics.
Otherwise the rows are compared.

**Test.** `TestAdoptRefusesTheForkOfABackupThatHasAdvanced`.

**Cost.** None.

The first version took empty statistics for proof, although a crash resets them (`adoption/adopt_trusts_fork_after_statistics_reset`,
which remains as the test). They now count only if the server has neither restarted nor reset them since its promotion.
