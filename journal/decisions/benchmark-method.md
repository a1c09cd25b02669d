# Benchmark method

## Problem

Absolute rates on a shared machine vary by more than 2x, so only ratios from one run mean anything, and
a ratio is only as good as the equality of its two sides. The measurement must also not depend on
anything that the product reports about itself.

## Decisions

**One backlog, one database for each turn.** Every contender and repetition gets its own subscriber
database and slot before the backlog is written, and they then apply the same WAL in turn. A new backlog
for each turn would have cost as much as a timed run and given each side different data. Restoring one
subscriber from a file copy would have rewound it below its slot's `restart_lsn`. The cost of the choice:
all binaries that are compared on one backlog share the first one's relay.

**The relay decodes before the timed catch-up, and built-in replication during it.** That is how each
behaves when a subscriber has been down. The relay's own time on the same backlog is a separate row.

**WAL segments are preallocated, and a checkpoint precedes each turn.** Otherwise the first contender on
a new server would zero-fill segments inside its commits and the later ones would get them recycled. The
size of that bias was not measured.

**Lag comes from probe rows.** Both systems keep commit order, so a row that is committed every 10 ms
samples the lag of its neighbours. With the publisher as its own subscriber, the meter reads p50 0.6 ms
and p99 2.7 ms on a busy machine; that is its floor.

**Open and long-prepared transactions write their own rows.** By the workload's distributions an order is
updated more than once while it is recent, so a `pay_order` that stayed prepared for minutes would soon
block every load connection. At 1% of 40,000 txn/s, five minutes would also be 120,000 prepared
transactions. The load therefore holds at most 1,000, which insert new rows, and the other two-phase
transactions get their verdict at once.

## The load generator

Freight with 1% two-phase on PostgreSQL 18, 32 cores shared with other work (load average 42 to 50), runs
of 2 to 3 s:

| Publisher | Generator | Connections | txn/s |
|---|---|---|---|
| `fsync=off` | `pgbench -M simple` | 32 | 51,700 |
| `fsync=off` | prepared statements, pipelines of 16 | 16; 32; 64 | 75,700; 75,000; 44,500 |
| `fsync=on`, disk saturated by other work | `pgbench -M simple` | 64 | 16,800 |
| the same | prepared statements, pipelines of 16 | 32; 64; 128 | 23,900; 24,300; 28,500 |

With `fsync=on` most backends waited for `WALWrite`: a pipeline does not overlap the flushes of one
connection, so the flush time bounds the rate. The backlog is still written with synchronous commit, since
asynchronous commit would put more transactions between a PREPARE and its verdict than a real load does.

## Failures

- Servers that are copied from one cached `initdb` share their system identifier. Built-in replication names
  its copy slots after that identifier and two OIDs, so with 14 subscribers the slots collided and the
  initial copy retried forever. The benchmark's servers each run `initdb`.
- 250 walsenders were too few for 100 built-in subscriptions, each of which copies two tables at once.
- The committed rate first included the open and delayed transactions that are committed when the load
  stops, which raised it by up to 6,000 transactions a run.

## Fuzzing

`FuzzParseScript` ran for ten minutes (14.4 million inputs) without a failure.
