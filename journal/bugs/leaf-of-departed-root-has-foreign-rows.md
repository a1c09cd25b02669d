# A leaf stopped with foreign_rows after its root had left the slice

**Finder.** An independent test of partition trees, by a model.

**Symptom.** The copy of the leaf stopped with "it is not empty on the subscriber", although the subscription had written all of its rows.

**Cause.** Only an attached ancestor that was not retired showed a member's rows to be replicated, and a returning partition is detached before its copy.

**Fix.** A member's own retirement counts too, so only later rows stop the copy. The applier records the member as replicated before it detaches it.

**Cost.** Three queries for each retired member that is detached.

**Test.** "nested leaves enter after their root has left" in `testbed/compat/testdata/unpublished_ancestors.txt`.
