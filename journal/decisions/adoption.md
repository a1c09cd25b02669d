# Adopting a subscriber without a copy

Replacing a built-in subscription needed a new copy, which left 3 million rows stale for 168 s.

## The position

The origin's progress alone is not enough: it stays behind while the publications are idle, so a new change log
would never reach back to it. The server resumes at the later of the origin and the slot's confirmed position, and
so does `adopt`.

A wrong guess: that a change log is complete from its floor. A new log starts at a checkpoint's redo LSN, but omits
the transactions that the catalog's snapshot already has. A test adopted a disabled subscription at such a position,
where a committed row would have been lost. The limit is the decoder's consistent LSN.

## Pending prepared transactions

A `pg_gid_` transaction has no marker row and no advisory lock, and cannot be given any.

| Option | Result |
|---|---|
| Roll it back and request its PREPARE again | Needs no code, but releases its locks and ends it twice. Not used |
| Wait until none is pending | Never happens under a steady two-phase load. Not used |
| End it while no batch runs | Chosen. It costs one drained pipeline for each, and `pg_xact_status` of the local XID settles a crash |

## FOR ALL TABLES

PostgreSQL publishes every permanent table of a user, so the relays' tables cannot be hidden. Unlogged tables lose
the slots in a crash, and large objects would lose the SQL interface of `pgfanout.slots`; neither was built. A
built-in worker ignores a table that exists but is not in `pg_subscription_rel`, so empty placeholders suffice.
The publisher does not know an inactive slot's publications, so the relay refuses unless it is told. That stopped
the project's own oracle, which has such a slot.

## Result

PostgreSQL 18, a 10 GB subscriber in memory with `fsync = off`, 2,000 txn/s with 1% two-phase, one run. A row
with the publisher's clock was written 100 times a second and read on the subscriber every 10 ms. `adopt` took
0.32 s with two transactions pending, the largest staleness was 0.25 s, and `verify` found 5,241,141 rows equal.
