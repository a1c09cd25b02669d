# Six packages at once starved a relay beyond a command's timeout

**Found by** CI, in one run of `TestRemediesAtDeferredPrepare`.

**Symptom.** `repair` exited with 1 and "relay relay1: context deadline exceeded". In its logs, steps that take milliseconds took one to four seconds.

**Cause.** On 32 cores, `make test` ran six packages with up to 17 tests each, every one with its own servers and daemons under the race detector.
Which request timed out is not known; one for a relay's status has the shortest timeout.

**Change.** `make test` runs three packages at once on 32 cores. No test and no timeout is changed, so a command still fails if its relay is starved for that long.

**Test.** None.

`TestScenariosAtSmallSizes/subscriptions` then failed beside `testbed/compat` with "the stream is silent": its 40 clients do not reconnect after 1.5 s of silence.
`make test` now runs `testbed/scale` alone, after the other packages. That test is unchanged too.
