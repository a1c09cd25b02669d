# A returning root gave subscriber-only values to other rows

**Found by** an independent test of the fixes for partitions, by a model, which also proposed the fix.

**Symptom.** A publication listed one partition instead of its root, and then the root again. Rows of the other partitions that had exchanged their keys meanwhile
silently exchanged their subscriber-only values. With a nested partition this was a regression of the fix that keeps such a root; with a direct one, release 0.3.0 has it too.

**Cause.** The root was never retired, so its copy had no check, and `requireUnwrittenMembers` omitted its own for a root that had been replicated.

**Fix.** That check covers the returning members of every root of the subscription.

**Cost.** Such a root needs `resync --table` if a returning partition has subscriber-only values, as any returning table does.

**Test.** `returns/returning_root_moves_values_of_departed_leaf`, which also runs the remedy.
