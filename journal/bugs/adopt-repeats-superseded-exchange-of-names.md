# After `adopt`, the applier repeated an exchange of names that later DDL hid

**Found by** an independent test of the fixes of commands, by a model.

**Symptom.** Two tables exchanged their names on both servers while the built-in subscription was disabled, and the publisher then dropped or renamed one. After `adopt`, a table had the other's rows, and `wait` succeeded.
Two partitions below a published root needed no later DDL. An exchange of two parents stopped the applier. Release 0.3.0 passes the default variant.

**Cause.** `listNameReuses` compared the position only with the publisher's present catalog, and omitted partitions and parents.

**Fix.** `adopt` also reads every name of each table and column from the change log after the position, and includes the partitions below and the parents above the slice's tables. Their catalog rows are
compared with the row of a related table in `pg_subscription_rel`. If the publisher has dropped the renamed object, the subscriber need not have its new name to be refused.

**Rejected.** `pg_partition_tree` finds the related tables too, but waits for the locks of a prepared transaction.

**Cost.** `adopt` reads the backlog once, and refuses if no relay reaches the publisher's LSN within its timeout. A pending reuse of a name that only the publisher has is refused too if the subscriber's
objects were created or altered after the built-in subscription's copy.

**Without the operator's credential** `adopt` cannot read the change log, and at first knew only the tables whose present names differ. The relay now reads the range itself, and reports each
table, partition and parent that has had any rename. `adopt` asks for that credential if the subscriber may have assigned such a name. Sending the whole history of names would need no second run,
but a later name can be outside the slice. The variants with the suffix `credential` test this.

**Not covered.** A subscriber that has an exchange and the `DROP TABLE` of the same transaction is adopted, and its applier then stops and asks for `resync`.

**Test.** `adoption/adopt_repeats_superseded_exchange_of_names.sh`, with the variants `rename`, `revert`, `partition`, `parent` and `drop`. It runs the remedy.
