# A statement that hung on the subscriber had no cause in the status

**Found by** an independent test of histories, by a model (`hung_subscriber_backend_shows_streaming`).

**Symptom.** While a backend of the applier was stopped, or its trigger waited for something other than a lock, `status` showed `streaming` and nothing else.

**Cause.** The applier looked only for waits for a lock or a standby, and took any other active backend for progress.

**Fix.** Once the position has stood still for 4 s, `error` names the process, the age and the wait event of the oldest statement.

**Rejected.** The state `blocked`, or ending the session. The server does not tell a hung statement from a rewrite of a large table, which must neither alert nor restart.

**Test.** `testbed/compat/testdata/long_statements.txt`.

**Cost.** `error` can be set in the state `streaming`, whose exit code stays 0. Only the lag alerts fire.
