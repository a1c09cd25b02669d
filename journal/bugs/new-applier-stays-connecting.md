# A new applier stayed "connecting" without a cause

**Found by** one run of `TestClaimsOfCommands` at 89510e4f, with the race detector on a loaded machine (seed 8, PostgreSQL 15 to 17).

**Symptom.** At the test's timeout for the first copy, the state was `disconnected` with "the applier is connecting". The applier had logged only its start. The relay's log was not kept.

**Cause.** Not established. Two explanations remain:

- The applier was killed or paused from outside. `status` showed "the applier is connecting" for a last report of any age, so SIGKILL before the first stream gives exactly this status and log. Nothing shows that this happened.
- An fsync of the relay stalled. It saves its copy of the slots before it admits a new stream, and sends keepalives meanwhile, so the applier waits without a timeout. This follows from reading, and was not run.

**Changes.** `status` reports "the applier last reported ... ago" once that report is older than 2 s. After a timeout, the test prints each daemon's process state, log and goroutine stacks.

**Attempts.** 11 further runs of that test did not show it. Neither did 581 starts of a new relay and a new applier, with the race detector, four at a time on two cores.
Reading found no lost wakeup between the admission's stream and the next one, no lock cycle in the applier's status, and no silent restart that could repeat before the first stream. The applier's other steps before its first stream have timeouts.
A timeout for the admission was not added: with a stalled disk the retry would wait for the same fsync.

**Test.** `TestOnlyARecentReportShowsAConnectingApplier` covers the status. The wait itself has no script.
