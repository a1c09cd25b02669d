# A second `adopt` kept the position of the first

**Found by** an independent test of the operator's commands, by a model (`operator/second_adopt_keeps_stale_position`).

**Symptom.** After a return to a built-in subscription of the same name, `adopt` dropped that, and the applier applied its
transactions again.

**Cause.** An equal name counted as an interrupted run of the same command.

**Fix.** The stored source has the subscription's OID and its applied LSN. That also refuses a subscription that was enabled
between two runs and has applied a transaction.

**Test.** `TestSecondAdoptRefusesANewSubscriptionOfTheSameName`, which runs the remedy.

**Cost.** An adoption that an earlier release left unfinished is refused.
