# Measuring transactions that stay in doubt

## Problem

The scenario `long-prepares` reported 9.0x built-in replication. Its load delivered every verdict before the catch-up, so the applier deferred each PREPARE, and the
subscriber held about 20 prepared transactions. All scenarios also used a superuser's tables and no WAL archive, which select faster paths than users get.

## Options

| Option | Result |
|---|---|
| An applier that discards verdicts | An earlier prototype did this. It does not measure the product, and cannot measure an earlier release. |
| A proxy that keeps the relay a fixed distance ahead of the subscriber | Not built. Each turn would need its own relay and include its decoding. |
| **Prepare one generation on the subscriber first, and replace it during the backlog by one that is never resolved** | Chosen. It needs only SQL, and also runs 10f5c061 and 09b6133. Each turn needs its own server. |

For cold data, a memory cgroup needs root, and `debug_io_direct` disables prefetching and the kernel's write-back. The benchmark evicts the data files from the page cache instead.

## What remains

The backlog is slow to write, because the publisher holds the 5,000 transactions too: about 145 s for 6 million commits on 32 cores, with `fsync` and autovacuum off.
I had guessed a minute, and limited three runs to 260 s. All reached that limit after about 100 s of the catch-up, so they give only a bound of 60,000 txn/s. Allow six minutes
for a run. [Full runs](transactions-in-doubt.md#result) have since had at least five autovacuums and the start of a checkpoint in the timed interval.
`cold-data` and `behind-*` have run only at small scales.
