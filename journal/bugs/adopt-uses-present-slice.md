# `adopt` checked another slice than that of its position

**Found by** an independent test of deployments, by a model. The loss was found while that was fixed.

**Symptom.** After an interruption and a `CREATE TABLE`, `adopt` demanded `REFRESH PUBLICATION`, which PostgreSQL refuses for a disabled subscription.
Conversely, it accepted a table that was created on both servers during its comparison. The subscriber then silently lacked the rows that the built-in subscription had discarded.

**Cause.** It compared the subscribed tables with the slice at the start of the command, but hands over at the subscription's position.

**Fix.** Every table of the slice at the final position must be subscribed. For a disabled subscription, later tables and DDL are left to the applier, as for a backup.
A run that finds a stored position checks no table.

**Test.** `adoption/interrupted_adopt_is_refused_after_ddl.sh` and `adoption/adopt_misses_table_published_meanwhile.sh`.

**Cost.** A table that is published during `adopt` needs `REFRESH PUBLICATION` and another run. The earlier slice is read with the operator's credential.

**Faults of the first fix,** found by an independent test, by a model. It refused a table that both servers had dropped or renamed since the position
(`adoption/adopt_is_refused_after_drop_on_both_servers.sh`). Only a table that the subscriber has must now be subscribed.
