# wait held a connection to the publisher

**Found by:** An independent test of the new admission checks, by a model: `admission/waits_exhaust_publisher_connections`.

**Symptom:** Waits behind a stopped applier made the publisher refuse clients.

**Cause:** The fix that reads the LSN and the identity on one connection closed it only after the wait.

**Fix:** It is closed after the first read.

**Test:** `TestWaitHoldsNoConnectionToPublisher`.

**Cost:** None.
