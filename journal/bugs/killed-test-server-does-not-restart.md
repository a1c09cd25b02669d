# A killed server of the testbed does not restart

**Finder.** The fault campaign, with seed 4409, on a machine that reused process IDs about every 20 s.

**Symptom.** One second after `kill-subscriber`, PostgreSQL refused to start: `lock file "postmaster.pid" already exists`.
The subscription correctly stayed `disconnected`, and the campaign failed. pgfanout itself was not at fault.

**Cause.** PostgreSQL takes any process of its user with the recorded ID for a running postmaster. The first guess was a postmaster
that had not exited yet, but `Kill` waits for that. The reuse is inferred from the IDs in the server's log.

**Fix.** `pgserver.Server.Start` knows that its postmaster has exited, and removes the lock file. Any test that kills a server could fail this way.

**Test.** `TestKilledServerStartsAfterItsProcessIDIsReused`.

**Cost.** None.
