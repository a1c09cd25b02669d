# `wait` accepts a subscriber's former primary during the recovery on its successor

**Finder.** A run of CI, in `testbed/bugs/commands/wait_accepts_former_subscriber_primary.sh`. The script had passed on the same code.

**Symptom.** A subscriber's standby was promoted while the former primary kept running. `wait` exited with 0 for a row that the promoted server lacked.

**Cause.** The new session recorded its comparison of the hosts as soon as it had connected, but read the promoted server's position only at the end of
its recovery. A report in between joined the new comparison to the former primary's position.

**Wrong guess.** `sqlconn.ConnectPrimary` disregards a host that answers over a second after another primary. That limit remains:
such a host counts as unreachable, and the runbook says so.

**Fix.** The comparison is recorded after the position.

**Same mistake.** A relay's status read the publisher's primary before the time of its last check. It now reads the time first. That was found by reading;
the interval was between two statements, and no test reaches it.

**Cost.** None: `wait` needs the new position in any case.

**Test.** `VARIANT=slow_recovery` of the script extends the recovery with a lock. It fails without the fix.
