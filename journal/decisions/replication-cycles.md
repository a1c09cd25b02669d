# Cycles through built-in subscriptions

## Problem

On three PostgreSQL 18 servers, pgfanout replicated A to B, and built-in subscriptions B to C and C to A. After 5 s one
INSERT into a table without a key had become 775 rows, one UPDATE had run 670 times, and a circulating TRUNCATE erased
each new row. `status` exited with 0.

A built-in subscription passes no list of origins on. The catalogs of A and B are therefore the same for this cycle and
for the cascade X, A, B, Y, and no other server may be contacted. The same holds if pgfanout and built-in subscriptions alternate.

## Options

Only the last was built. The others were judged by counterexamples.

| Option | Result |
|---|---|
| Stop between any two built-in subscriptions until an operator confirms | The only rule that prevents the first duplicate, but it refuses cascades that work |
| Mark the applier's commits with a replication origin | Ends a cycle only under `origin = none`, which is not the default, and needs a further privilege |
| Recognize the applier's commit time in the publisher's origin records | The applier cannot read its commit times without `track_commit_timestamp`, and a second applier in the cycle replaces them |
| Send a marker row | Writes a user's table |
| Stop at a change that repeats | An application may repeat one |
| **Delay a random half of the repetitions, and test whether the next one is late exactly then** | Chosen |

Without a cycle, each repetition agrees with the coin with probability 1/2, whatever the workload. The evidence is multiplied
by 1.8 or 0.2, so one probe in 10^9 at most stops a cascade. A writer that awaits each change on the subscriber, and then
repeats it exactly 40 times, is indistinguishable from a cycle, so only the tables that a built-in subscription feeds are probed. A probe ends as soon as its evidence is below 1, and the pause
before the next grows to 1,024 times its delays. Other topologies pay one mutex for each buffer.

## Results

The first delay was four times the jitter, and at least 100 ms. It missed a cycle whose round trip was exactly 200 ms: a
built-in subscription commits asynchronously, so its changes leave at the WAL writer's next flush, which absorbed the delay.
The delay now also exceeds that period.

Single runs on a busy machine, with four servers and default subscriptions:

| Cycle | Stopped after | Rows on the publisher |
|---|---|---|
| Three built-in subscriptions, 20 new rows a second | 38 s | 15,654 for 777 |
| Three built-in subscriptions, one transaction of 50,000 rows | 102 s | 51 of each |
| Two appliers that alternate with two built-in subscriptions | 61 s | 48 for 1 |

No probe starts while three successive round trips differ by more than 1 s, since the delay is limited to 2 s.
