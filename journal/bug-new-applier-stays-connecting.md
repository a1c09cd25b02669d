# A new applier stayed "connecting" without a cause

**Found by** one run of `TestClaimsOfCommands` at 89510e4f, with the race detector on a loaded machine (seed 8, PostgreSQL 15 to 17).

**Symptom.** At the test's timeout for the first copy, the state was `disconnected` with "the applier is connecting". The applier had logged only its start. The relay's log was not kept.

**Cause.** Not located. By reading, the applier's first queries and the relay's creation of the slot have timeouts.

**Open.** It did not recur in 11 further runs of that test, of nine rounds each, so it has no script. The test is unchanged.
