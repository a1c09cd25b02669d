# `adopt` accepted a subscriber whose DDL preceded pending rows

**Found by** an independent test of the commands, by a model, as a lead. It was then reproduced.

**Symptom.** A table with pending rows was dropped or renamed on both servers, or one of its columns was. `adopt` dropped the built-in subscription, and the applier stopped at the first of those rows.
The printed remedies did not resume it. The refusal of `adopt` for a missing column suggests such a rename.

**Cause.** It compared the subscriber with the publisher's present tables. The pending rows have the descriptors of their time.

**Fix.** At the final position it checks the tables that the publisher has altered since. It refuses one whose first pending row or `TRUNCATE` fails for the same reason, and names two remedies: undoing the DDL on the subscriber, or `resync`.
A table without earlier rows is still accepted. Without the operator's credential the change log cannot be read, and the applier stops as before.

**Test.** `adoption/adopt_stops_at_rows_before_local_ddl.sh`, with the variants `rename`, `column` and `truncate`. It runs the remedies.

**Cost.** One read of the schema at the position while the built-in subscription is stopped, and one of the backlog if a table no longer matches.
