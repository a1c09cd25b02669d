# An inheritance child that 0.3.0 created from a backlog of 0.2.0 lacks its parent

**Found by** an independent test of upgrades, by a model (`upgrade/backlog_child_lacks_parent_after_second_upgrade`).

**Symptom.** The parent lacks the child's rows. The SQL of `verify --schema` corrects that.

**Cause.** The child's records equal those of one that an operator has detached, so the upgrade leaves it alone.

**Open.** No proof is known that tells the two apart.

**Test.** That script, as an expected failure.
