# The applier reverted a concurrent `ALTER SEQUENCE ... RESTART`

**Found by** an independent test of earlier leads, by a model (`leads/sequence_follower_moves_sequence_back`).

**Symptom.** `nextval` returned 3 after `RESTART 1000000`.

**Cause.** The statement read `last_value` before `setval` waited for the sequence's lock.

**Fix.** An earlier statement of the same transaction takes that lock. That lock does not exclude `nextval`; a race with that was
not reproduced.

**Test.** `TestConcurrentRestartIsNotReverted`.

**Cost.** None.
