# Open: the retry of a lost prepared transaction stops the subscription

Found by an independent test, by a model: `relays/retry_of_lost_prepare_stops_subscription`.

**Symptom.** The publisher loses a prepared transaction in a crash, and the coordinator reuses its GID at once. The subscription stays `blocked` with
"transaction identifier is already in use".

**Cause.** The decoder writes the rollback only at the next RUNNING_XACTS record, which follows the second PREPARE.

**Not fixed; nothing was tried.** The second PREPARE proves that the first has ended, but the rollback entry needs a position of its own before it.
