# `check` accepted another publisher, and reported tables of the backlog

**Found by:** A review of the commands, by a model.

**Symptom:** `check` exited with 0 for a `publisher.dsn` whose second host was an unrelated server, and a relay without data follows either. It exited
with 7 for a table that the applier was about to create or rename, and printed SQL that would hide the rename.

**Cause:** It compared only the settings of the other hosts. It compared the subscriber with the publisher's present slice, not with that of its position.

**Fix:** Another system identifier or database, and a second primary on the same timeline, are errors; a former primary is a warning. A missing table
is no finding if a relay shows that it entered the slice after the subscriber's position, and the applier follows schema changes.

**Test:** `TestCheckRefusesHostOfAnotherPublisher`, `TestCheckAcceptsTablesThatTheBacklogCreates`.

**Cost:** Without a reachable relay, or if the tables need an extension, they are still reported.
