# A scenario fails if the applier starts before the relay

**Finder.** A run of CI on a busy machine.

**Symptom.** "root is written between a prepared ATTACH and its commit in a backlog" found `not streaming` in the applier's log. The rows were right.

**Cause.** The step `start` starts both daemons at once. The applier tried the relay 27 ms before that listened, and logged it, as it should.

**Fix.** The three scenarios that forbid this message first wait for the relay, with the step `start_relay`. Their assertions are unchanged.

**Cost.** None.

**Test.** Those scenarios, in `backlog_migrations.txt`.
