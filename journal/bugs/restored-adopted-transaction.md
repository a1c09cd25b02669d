# A restored dump silently lacked an adopted prepared transaction

**Found by** an independent test of the operator's tools, by a model (`tools/restore_loses_adopted_transaction`).

**Symptom.** After a restore of a dump that was taken while it was prepared, its rows were absent, and `wait` exited with 0.

**Cause.** The status "committed" of its local XID counted as proof that this database has its rows.

**Fix.** Its record holds the XID that wrote it, which differs from `xmin` after a restore. The commit of a restored record stops
the subscription, with `resync` as the remedy.

**Test.** `TestRestoredSubscriberStopsAtTheCommitOfAnAdoptedTransaction`, and the script.

**Cost.** A migration of the subscriber's schema.
