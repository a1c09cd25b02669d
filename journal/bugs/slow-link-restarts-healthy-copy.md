# A slow link restarted a healthy copy

**Found by** an independent test of the fixes of recovery, by a model (`recovery/slow_link_restarts_healthy_copy`).

**Symptom.** At 12 Mbit/s through a proxy, the applier reported a connection as silent, and a table without a key started over. Release 0.3.0 does that beside an idle stream.
Watching each writer of a copy had extended it to a busy one.

**Cause.** Only a returning write counted as progress. A blocked one returns when a third of its socket's buffer is free.

**Fix.** A backend also counts as working while `pg_stat_progress_copy.bytes_processed` changes.

**Test.** That script, which its finder saw fail before the fix.

**Cost.** One more view in the monitor's query.
