# After `adopt`, the applier repeated an exchange of names

**Found by** an independent test of adoption and promotion, by a model.

**Symptom.** Two tables or columns exchanged their names on both servers while the built-in subscription was disabled. The applier exchanged them again, so each had the other's data, and `wait` succeeded.

**Cause.** `adopt` recognized early DDL only by a missing name.

**Fix.** It lists the renames after the position whose former name is in use again. A built-in subscriber is accepted if it lacks one of the two names, or if that name's catalog row is older than the table's row in `pg_subscription_rel`. Otherwise the remedy is `resync`.
A base backup has the publisher's OIDs and column numbers, which decide it exactly. Without the operator's credential only the tables with a rename are known, and `adopt` asks for that credential if the subscriber may have altered one.

**Rejected.** Offering to undo the DDL on a built-in subscriber. Nothing distinguishes two exchanges from one.

**Test.** `adoption/adopt_repeats_exchange_of_names.sh`, with the variants `column`, `add`, `schema`, `credential` and `backup`. It runs the remedies.

**Cost.** One catalog query on the publisher. A pending exchange that only the publisher has is refused too if both objects were otherwise altered on the subscriber, as by `OWNER TO`.
