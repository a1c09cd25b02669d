# A new applier stayed "connecting" without a cause

**Found by** one run of `TestClaimsOfCommands` at 89510e4f, with the race detector on a loaded machine (seed 8, PostgreSQL 15 to 17).

**Symptom.** At the test's timeout for the first copy, the state was `disconnected` with "the applier is connecting". The applier had logged only its start. The relay's log was not kept.

**Cause.** Two causes give this symptom. The record of that run cannot distinguish them.

- The applier was killed or paused from outside. `status` showed "the applier is connecting" for a last report of any age, so SIGKILL before the first stream gives exactly this status and log. Nothing shows that this happened, but it was possible: until 550c40f3, two hours later, the bug scripts on that machine signaled PIDs of exited processes outside a PID namespace, and [killed other processes](script-signals-reused-pid.md).
- An fsync of the relay stalled. It saves its copy of the slots before it admits a new stream, and sends keepalives meanwhile, so the applier waits without a timeout. `fsfreeze` on the relay's volume before the applier's start reproduces the status and the log exactly.

**Changes.** `status` reports "the applier last reported ... ago" once that report is older than 2 s. A session that has had no stream for 7 s reports and logs its current step (`startupWatcher`): the connection, the recovery on the subscriber, or the admission by a named relay. The delay counts from the session's start, so several slow steps are reported too, and the same holds for the admission by the next relay. A more specific cause, such as a lock wait, takes precedence. Every failed test prints each daemon's process state, log and goroutines.

**Attempts.** 11 further runs of that test did not show it. Neither did 581 starts of a new relay and a new applier, with the race detector, four at a time on two cores.
Reading found no lost wakeup between the admission's stream and the next one, no lock cycle in the applier's status, and no silent restart that could repeat before the first stream. The applier's other steps before its first stream have timeouts.
A timeout for the admission was not added: with a stalled disk the retry would wait for the same fsync, and an admission that reads much of the change log could never complete. The applier therefore stays with that relay until its disk recovers or the relay is stopped.

**Test.** `TestOnlyARecentReportShowsAConnectingApplier` covers the first cause, and `testbed/bugs/relay/hung_relay_disk_leaves_new_applier_connecting.sh` the second. That script failed before the change.
