# An inheritance child that 0.3.0 created from a backlog of 0.2.0 lacks its parent

**Found by** an independent test of upgrades, by a model (`upgrade/backlog_child_lacks_parent_after_second_upgrade`).

**Symptom.** The parent lacks the child's rows. The SQL of `verify --schema` corrects that.

**Cause.** The child's records equal those of one that an operator has detached, so the upgrade leaves it alone.

**Open.** No proof is known that tells the two apart.

**Failed attempt.** `NO INHERIT` updates the child's rows of `pg_attribute`, so an unchanged `xmin` would prove that it never ran. In the script, the only column already has
another `xmin` (813) than the table's system columns (812), although no operator has touched it. A restore or `pg_upgrade` also rewrites those rows.

**Test.** That script, as an expected failure.
