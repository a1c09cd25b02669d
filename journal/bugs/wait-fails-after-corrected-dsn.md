# `wait` reported a lost slot after a `dsn` was corrected

**Found by** a review of the commands, by a model, and then reproduced.

**Symptom.** It exited with 3 and advised a resync just before the new applier connected.

**Cause.** A relay shows its refusal of a wrong database until it admits a stream, and `wait` took every loss as final.

**Fix.** A loss that `pgfanout.slots` does not have ends a wait only after its first 5 s.

**Rejected.** Letting the refusal expire on the relay, after which `status` would hide the cause.

**Test.** `commands/wait_fails_after_corrected_dsn.sh`.

**Cost.** `wait` and `promote` report such a loss up to 5 s later.
