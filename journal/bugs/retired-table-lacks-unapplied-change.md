# A table that left before its copy lacked a change that only the copy could make

**Found by** an independent test, by a model, which left no script; reproduced by another.

**Symptom.** In a backlog, a listed and an unlisted column exchanged their names, and the table left the publication. Its earlier rows then had the values
in one column and its later rows in the other, and the state was `streaming`. A renamed enum label that the subscriber stores as text was lost in the same way.

**Cause.** The subscriber had both columns, so the rename needed a copy. For a table that already awaits one, the applier discarded that reason. The copy then lacked the table,
and the relay cannot know that it needed one. The same shortcut omitted the check of the new name, so a pending copy overwrote a subscriber-only column.

**Fix.** The applier keeps those reasons. It checks the column at once, and refuses a copy that lacks such a table, unless that is empty or dropped. `resync --table` continues without the change.

**Rejected.** Assigning one column to the other with an UPDATE. It would cover only renames, and could fire triggers.

**Test.** `unapplied_changes.txt`, which runs the remedies.

**Cost.** Two more stops.
