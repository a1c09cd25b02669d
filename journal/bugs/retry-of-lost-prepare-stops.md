# The retry of a lost prepared transaction stopped the subscription

Found by an independent test, by a model: `relays/retry_of_lost_prepare_stops_subscription`.

**Symptom.** The publisher lost a prepared transaction in a crash, and the coordinator reused its GID at once. The subscription stayed `blocked` with
"transaction identifier is already in use".

**Cause.** The decoder wrote the rollback only at the next RUNNING_XACTS record, which follows the second PREPARE.

**Fix.** The second PREPARE proves that the first has ended. The rollback gets the first byte of its record, and the Prepare entry starts 8 bytes later.
The GIDs are indexed only between a restart and the next RUNNING_XACTS record.

**Failed attempt.** With an offset of one byte, the next session rolled the new transaction back: the applier's lock keys divide the LSN by 8.

**Test.** `TestGIDOfLostPrepareIsReusedAtOnce`.

**Cost.** The LSN of that Prepare entry is 8 bytes above its record's.
