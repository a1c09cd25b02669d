# An applier that cannot end its predecessor's backend names no cause

**Found by** an independent test of the core, by a model.

**Symptom.** One of the applier's backends hangs on the subscriber, and a new session starts. `status` shows `disconnected` with "the applier is connecting", and nothing is logged for 30 s. Then both have only "timeout: context already done: context deadline exceeded", although the subscriber answers every query. Release 0.3.0 does the same.

**Cause.** `Fence` polls `pg_try_advisory_lock` and terminates the holders until `controlTimeout`. Its error names no process, and since it never waits for a lock, `stallWatcher` finds no cause either.

**Fix.** If a backend still holds the fence lock 5 s after its first termination, the applier's session fails with an error that names the process. The state is `disconnected`, and the next session waits again. The stream resumes once the process exits.

**Not changed.** An operator's command still waits for such a backend without naming it. It does not retry, so the same timeout would fail a command that only has to wait for a slow exit.

**Test.** `testbed/bugs/applier/hung_backend_blocks_fence_without_cause.sh`.
