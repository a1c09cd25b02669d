# The payments coordinator

## Problem

Tests need prepared transactions whose verdicts come minutes later, thousands at a time, from a process
that can itself be killed. If it ever ends a payment differently on its two databases, a history
checker reports a violation that is not the product's.

## Decisions

The alternatives were rejected by reasoning; none was built or timed.

- **Presumed abort.** Only commits are logged, so a payment costs at most one sync, shared with
  concurrent ones. Logging the start of each payment would add a sync and tell recovery nothing that
  `pg_prepared_xacts` does not.
- **The log's identity is in every GID.** With an empty data directory, presumed abort would roll back
  the second half of a committed payment. The coordinator refuses to start instead.
- **One checksummed line for each sync.** Only the last line can be torn, so damage anywhere else is
  reported instead of truncated. With a record for each commit, a torn group could look like either.
- **Orphans are searched for every second**, not only at start. A PREPARE that timed out can take effect
  after its rollback was answered with "does not exist". At start, the backends of the earlier run are
  terminated first for the same reason.
- **Payments skip locked orders.** Freight's `pay_order` would wait for minutes behind an order that
  another payment holds, and take a connection with it.

## Evidence

2,000 payments stay in doubt on at most eight connections to each database. The tests kill the coordinator,
each participant, and both together between PREPARE and the verdict, and cut the power before every file
operation of 500 commits.

The first test of kills under load took three minutes under the race detector: it decoded the whole history
at each poll, more slowly than the coordinator extended it. It now decodes only the lines that it needs.

`FuzzParseLog` ran for ten minutes (3,718,414 inputs) without a failure.
