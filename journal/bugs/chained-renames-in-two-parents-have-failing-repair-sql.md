# The repair SQL fails for chained renames in two inheritance parents

**Found by** an independent test of regressions, by a model.

**Symptom.** One transaction renames `amount` to `amount_old` and `amount_new` to `amount` in both parents of a child. The subscription is `blocked` with SQLSTATE 42P16, and its repair SQL fails in the same way.
An exchange of two names does the same. Release 0.3.0 stops too.

**Cause.** A column whose new name is in use first gets a temporary one. `IsMadeBy` finds no such rename in the publisher's changes, so `adaptRename` does not repeat it in the other parent.

**State.** Open. Run the publisher's statements, with `NO INHERIT` and `INHERIT`, on the subscriber.

**Test.** `testbed/bugs/partitions/chained_renames_in_two_parents_have_failing_repair_sql.sh`.
