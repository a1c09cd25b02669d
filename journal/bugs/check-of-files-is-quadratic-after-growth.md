# The check of the tables' files was quadratic after their number had grown

**Found by** a rerun of the earlier reproductions, by a model.

**Symptom.** After a `resync` from 200 to 5,000 tables, the subscription was `disconnected` because the subscriber "has answered no query for more than 7s".

**Cause.** The search for successors of replaced tables called `find_other_writer` a million times, probably because of outdated statistics.

**Fix.** It first removes the tables that are already replicated. The checks took 0.7 s instead of 14.6 s, in one run each on a loaded machine.

**Wrong guess.** The new queries at the start of a session were suspected first.

**Test.** None in this repository. A script that counts the calls did not get the bad plan with 1,000 or 2,500 tables, so it was not kept.

**Cost.** None.
