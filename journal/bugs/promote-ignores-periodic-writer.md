# `promote` took a writer's pause for its end

**Found by** a review of the commands, by a model, and then reproduced.

**Symptom.** It printed "ready for writes" beside a writer that committed every 5 s, whose later commits the subscriber never received.

**Cause.** The writers counted as stopped after 3 s without a commit, although the change log showed that they had paused for longer before.

**Fix.** `promote` reads the slice's commits in the minute before the last one, for at most 3 s, and requires twice the second longest pause without a commit:
at least 3 s, and at most 30 s or `--timeout`. Its answer says that later commits do not arrive.

**Limit.** No finite wait tells a stopped writer from one that pauses for longer. A writer without such a history, as one whose pauses other writers have filled,
still gets 3 s, and so does every writer if the credential may not read the change log.

**Rejected.** Refusing idle sessions: a pooler keeps them after the application has stopped, and a scheduled job has none. Making the publisher read-only: other slices
and applications use it. The longest pause: one late statement of the operator would prolong the outage of a busy application.

**Test.** `commands/promote_ignores_periodic_writer.sh`.

**Cost.** The promotion of a rarely written slice takes up to 27 s longer.

**Faults of the first fix,** found by an independent test, by a model. It read only 64 MiB of WAL, which other tables can fill in seconds
(`commands/promote_ignores_periodic_writer_of_busy_publisher.sh`). It now moves back in such steps.
It also waited with the applier fenced, after it had read the sequences (`commands/promote_waits_after_its_checks.sh`). All but the last 3 s now precede the fence.
