# A dump of 0.3.0 reported its prepared transaction as ended manually

**Found by** an independent test of the operator's procedures, by a model (`dump_of_earlier_release_loses_prepared`).

**Symptom.** After the restore, the verdict was a conflict.

**Cause.** A restore is recognized by a marker whose `xmin` has changed, and earlier releases wrote none.

**Fix.** `007_crashes.sql` inserts a marker that counts as restored, so the first session requests missing transactions again.

**Rejected.** Comparing the recorded OIDs of tables, which a restore can reproduce.

**Test.** `TestDumpOfPreviousReleaseReceivesPreparedTransactionAgain`.

**Cost.** A transaction that was rolled back manually before the upgrade is prepared again instead of being a conflict, as after a crash.
