# `resync` skips a label's rename, and a view on the former label is empty

**Found by** an independent test of schema changes, by a model (`definitions/resync_skips_label_rename_and_empties_view`).

**Symptom.** The rows have the new label. The view returns none, and `verify --schema` succeeds.

**Cause.** A copy adds the missing label instead of renaming the former one.

**Fix.** Before it adds a label, the applier compares the recorded labels with the publisher's oldest ones. If the label has replaced another that a view, rule, policy, trigger condition,
default, generated column or SQL-standard function body uses, the subscription stops with the rename as repair SQL. That also covers a returning table.
The stop has no repair SQL if the rename could change replicated values of another origin. The first query for those objects took `new.state` in a trigger for the label `new`; it now needs a literal.

**Limit.** The record is missing directly after an upgrade from 0.3.0, and for another cluster. A function whose body is a string is not found, nor a label that the subscriber already has under both names.

**Test.** That script, and `missed_renames.txt`. `clients/label_repair_empties_view_at_reverted_rename` now creates its view after the resync, which would otherwise stop.

**Cost.** That stop.
