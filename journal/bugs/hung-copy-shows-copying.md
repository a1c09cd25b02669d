# A copy without progress showed as copying

**Found by** an independent test of public bug reports, by a model (`public/hung_copy_shows_copying`).

**Symptom.** The publisher's backend hung in `COPY`, and `status` succeeded indefinitely.

**Cause.** Only refusals of the relay and waits for the subscriber were reported.

**Fix.** After 8 s in which requests await rows and none receives any, the subscription is `blocked` with `copy_waiting`, until rows arrive.

**Test.** `TestReadWithoutRowsIsReported`, and the script, which pauses the backend.

**Cost.** None.
