# A child that was created in a backlog of 0.2.0 lacked its parent

**Finder.** An independent test of upgrades, by a model. Release 0.3.0 has the bug too.

**Symptom.** A query of the subscriber's parent missed the child's rows, while `wait` and `verify` exited with 0.

**Cause.** That release's change log has no inheritance. The entry that completes its definitions counted every link as one that the subscriber had already followed.

**Fix.** That entry now reports the links. The applier adds those of the children that it has recorded as created, so it leaves an operator's tables as they are.

**Cost.** One schema change for each inheritance child, once after such an upgrade.

**Test.** `testbed/bugs/deployment/upgraded_backlog_omits_inheritance.sh`.
