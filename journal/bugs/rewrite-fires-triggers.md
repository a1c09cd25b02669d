# A rewrite fired the subscriber's triggers

**Found by.** An independent test of publicly reported replication bugs, by a model (`public/rewrite_duplicates_rows_kept_by_trigger`,
`public/rewrite_fires_delete_cascade`, `public/rewrite_resets_local_values_by_trigger`, `public/rewrite_blocks_on_replica_trigger`,
`public/rewrite_conflicts_with_not_valid_check`).

**Symptom.** Widening a column deleted dependent rows, reset subscriber-only values, duplicated rows, or blocked at a trigger or a `NOT VALID`
constraint.

**Cause.** A rewrite was applied as DELETE and INSERT of all rows.

**Fix.** A table with such triggers or constraints stages its rows. The triggers are disabled for the two statements if the new rows equal the
previous ones; otherwise, or without that privilege, the subscription stops. `NOT VALID` constraints are dropped and added again if their
columns keep their values.

**Test.** The first three scenarios of `rewrites.txt`.

**Cost.** Such a rewrite writes and compares two more versions of the table, or needs a decision.

**Rejected.** Always disabling the triggers. A trigger that masks, filters or keeps rows would lose its effect, and none would see the transaction's
earlier changes.

**Faults of the first fix.** An independent test of it, by a model (`commands/rewrite_reverts_values_of_insert_trigger`,
`commands/rewrite_hides_update_from_trigger`, `commands/conversion_with_trigger_drops_constraints`,
`commands/rewrite_of_changed_row_conflicts_with_not_valid_check`), found these. The copy undid a trigger that masks values, and retired a
converted column with its constraints. An UPDATE before the rewrite reached no trigger, and `USING` still met a `NOT VALID` constraint. Converted
values may now differ unless a BEFORE trigger exists, and any earlier UPDATE counts as a difference. Where a copy would be wrong, the subscription
stops until an operator disables the triggers or lets them fire. Two more scenarios of `rewrites.txt` show that.

A second test (`followups/rewrite_reverts_values_of_after_trigger`, `followups/conversion_hides_new_values_from_trigger`,
`followups/rewrite_changes_operator_of_not_valid_check`) found the same for AFTER triggers, and a constraint that returned with another
operator. The subscription now also stops if a converted value differs and the source of an UPDATE or DELETE trigger names its column or uses the whole
row, or that of an INSERT trigger can update rows. That is a test of the source text: it misses a write in a function that an expression calls.

The copy also hid the table's later backlog from its triggers (`followups/rewrite_hides_later_changes_from_trigger`), so that stop has replaced it.

That also fixed `followups/rewrite_reverts_values_of_trigger_helper`, in which the test of the source text missed a helper function. The gap remains if
the value that such a helper changes is itself the converted one.

**The helper's gap.** The test of the source now exempts a trigger only on proof: it is PL/pgSQL without `EXECUTE`, and names no user-defined function, no table of the hierarchy, and no
relation with a rule or a replica trigger. With any other trigger every converted value must be equal, and numbers now compare equal in any scale. A scenario of `ddl_code.txt` shows both.

A rule without the source was rejected. `USING to_timestamp(seconds)` beside a trigger that ignores the column must proceed, and `USING amount * 100` beside one that sums it must stop.
The rows of the two cases differ in the same way, and the server records no dependencies of PL/pgSQL. A call through a user-defined operator or cast remains unnoticed.
