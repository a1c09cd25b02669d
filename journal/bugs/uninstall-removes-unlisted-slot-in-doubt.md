# `uninstall` removes an unlisted slot whose subscriber has a transaction in doubt

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A subscription had been removed from the file without `drop`. `uninstall` deleted its slot and exited with 0, while its subscriber held a prepared transaction, which then never got its verdict.

**Cause.** `planRemovals` examines only the file's subscriptions, and `requireOwnRelays` accepts any other slot once the name of one relay matches.

**Fix.** Without `--force`, it refuses a `two_phase` slot that the file lacks, because it cannot examine that subscriber.

**Cost.** That refusal, also if nothing is in doubt.

**Test.** `testbed/bugs/commands/uninstall_removes_unlisted_slot_in_doubt.sh`.
