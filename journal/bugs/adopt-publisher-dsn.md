# `adopt` accepted the publisher as its own subscriber

**Found by** an independent test of the operator's commands, by a model (`operator/adopt_drops_slots_table_of_publisher`).

**Symptom.** With a copied `dsn`, `adopt --lsn` dropped the relays' tables on the publisher, which lost every slot. `repair` could
then delete the publisher's rows.

**Cause.** Only `check` compared the two connections.

**Fix.** The function through which commands with a connection to the publisher reach a subscriber refuses the publisher's
database. `adopt` calls it before it writes.

**Test.** `TestAdoptRefusesThePublishersOwnDatabase`.

**Cost.** None.
