# A restored subscriber did not continue

**Found by** an independent test of operations, by a model, as two leads without a script.

**Symptom.** A dump that was taken while a transaction was prepared restored to a conflict, "committed or rolled back manually". A promoted host that
was restored from a backup of the earlier timeline was refused as a former primary of itself, until the applier was restarted.

**Cause.** A dump has the marker that shows the absence of a crash, but no prepared transactions. The applier's memory of the last primary, unlike
the relays' record, did not exempt the same address.

**Fix.** A second marker names the transaction that wrote it. If its `xmin` differs, the missing transactions are prepared again, as after a crash.
For the same address, the applier asks the relays.

**Test.** `testbed/compat/testdata/restored_prepares.txt` and `TestApplierFollowsRestoreOfPromotedSubscriber`.

**Cost.** A manual rollback directly before the dump is undone instead of reported.
