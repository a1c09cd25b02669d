# The repair of an enum label changed the staged rows of a resync

**Found by** one run of the scenario "resync has skipped an exchange of labels" on a loaded machine.

**Symptom.** The subscription was `streaming`, and a row had the label `small_dropped_16390` instead of `small`.

**Cause.** The rows were staged with the subscriber's enum, so `RENAME VALUE` changed them. They were read again only if an attempt found that the type lacked a label.
The repair SQL had committed after that test, and before the Copy entry added the label again.

**Fix.** Rows are staged without the subscriber's types if an enum has another order too, which is the condition of that repair SQL.

**Test.** "staged rows keep their labels if an exchange is repaired between two attempts" in `missed_definitions.txt`.

**Cost.** A first copy or `resync` of a table whose enum has an order of its own inserts its rows instead of swapping the table.
