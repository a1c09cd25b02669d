# `adopt` removed the publisher's only synchronous standby

**Found by** an independent test of the operator's tools, by a model (`adopt_of_synchronous_subscription_blocks_publisher`).

**Symptom.** `adopt` exited with 0, and every commit on the publisher then waited.

**Cause.** It did not read whether `synchronous_standby_names` counts the built-in subscription.

**Fix.** It refuses if the other connected standbys are fewer than that setting requires.

**Test.** `TestAdoptRefusesTheOnlySynchronousStandby`, which also runs the remedy.

**Cost.** That refusal.
