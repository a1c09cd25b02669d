# A copy's progress hid a silent connection of the stream

**Found by** an independent test of the fixes of recovery, by a model (`core/cut_stream_connection_stalls_beside_copy`). No release had it.

**Symptom.** No commit arrived for as long as a copy lasted, and the state was `copying` without an error.

**Cause.** The [fix for slow links](slow-link-restarts-healthy-copy.md) counted a copy's received bytes as work of the whole session.

**Fix.** The test of the stream ignores the waits, responses and work of a copy's writers, which have their own.

**Test.** That script, which its finder saw fail before the fix.

**Cost.** None.
