# A child that was created in a backlog of 0.2.0 lacked its parent

**Finder.** An independent test of upgrades, by a model. Release 0.3.0 has the bug too.

**Symptom.** A query of the subscriber's parent missed the child's rows, while `wait` and `verify` exited with 0.

**Cause.** That release's change log has no inheritance. The entry that completes its definitions counted every link as one that the subscriber had already followed.

**Fix.** That entry now reports the links. The applier adds those of the children that it has recorded as created, so it leaves an operator's tables as they are.

**Cost.** One schema change for each inheritance child, once after such an upgrade.

**Test.** `testbed/bugs/upgrade/upgraded_backlog_omits_inheritance.sh`.

## A child that 0.2.0 had already created

**Finder.** A review of that fix, by a model.

**Cause.** Release 0.2.0 recorded the columns that it created, but not the tables. And an upgrade to 0.3.0 has consumed the only entry that reports the links.

**Fix.** A table counts as created if its first column and all replicated ones are. Before its first entry, an applier whose store comes from an earlier release
asks the relay for the links at its position (the *baseline*), and adds those of such tables. While a lock prevents that, as that of a prepared transaction does,
it streams, and restarts its session after delays that double from one second. A refusal stops the subscription with repair SQL once nothing is in doubt.

**Rejected.** Doing the same for a child that 0.3.0 has created from such a backlog. Its record equals that of a child which an operator has separated, as some stops advise.
`verify --schema` prints the missing link.

**Cost.** One request in the protocol, made once. The parent lacks the child's rows for as long as the lock is unavailable.

**Test.** `testbed/bugs/upgrade/applied_child_lacks_parent.sh`, with three variants.

## Other changes that 0.2.0 has logged or prepared

An independent test of the operator's commands, by a model, found that `NO INHERIT` in such a backlog is not followed, nor is a new child or a dropped partition that 0.2.0 has
prepared (`upgrade/upgrade_omits_inheritance_change`).

**Fix** for the prepared cases. Such a verdict holds the stream for a copy of no table, which rolls the transaction back and delivers it as an ordinary one.

**Cost.** A verdict that links or separates tables reads the schema at its PREPARE.

The backlog, and the child that 0.3.0 has created, are [compared once at the upgrade](../decisions/incomplete-ddl-history.md#inheritance).

## A parent with its own identity column

An independent test of cutovers, by a model, found that the added link then failed, with repair SQL that failed too (`upgrade/upgrade_stops_at_parent_with_local_identity`).
A child does not inherit an identity, so its new column now has the parent's sequence as its default.

## A PREPARE of 0.2.0 that is sent again

The same test found that the link was removed again if DDL on the child was in doubt (`upgrade/prepared_ddl_removes_baseline_link`). That entry's definition has no links,
which counted as `NO INHERIT`. It now keeps the known ones.
