# Routing by the constants of row filters

## Problem

Each stream read the whole change log, and parsed and filtered every commit. An earlier measurement of 10f5c061 with 1,000 protocol clients gave 342 µs
for each commit, which is 14 cores at 40,000 txn/s. That measurement was not repeated; `BenchmarkThousandStreams/filtered` shows the same product of streams and commits.

## Options

Only the last one was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A dispatcher that pushes rows into a queue for each stream | It needs a copy of each filter's state, which DDL changes at another moment in each stream, and a slow subscriber needs an unbounded queue. |
| An index for each block of the log, with each stream keeping its reader | Each stream still copies every byte (6 GB/s at 1,000 streams), and wakes at every append. |
| Evaluating each filter once for each distinct value of a chunk | It covers every filter on one column, but a chunk has about as many distinct values as there are streams. |
| **Shared chunks, from which each stream pulls by its own constants** | |

## Why the stream is the same

The router produces no output. It withholds from the unchanged filter only Commit entries that consist of rows which the filter's *existing* route provably rejects
without a side effect. A table without a route, NULL, an unchanged TOAST value, a rule with an error and any other message select the entry. When the filter discards its routes,
the rest of the chunk is selected again. `a AND depot = 1` is routed only if `a` cannot fail, because a failure is part of the stream.
Heartbeats, `IsResolved` and repeated Table messages already depended on timing.

`TestRoutedStreamsEqualFilteredStreams` compares the bytes for random filters, rows, prepared transactions and changes of the publications. Five mutations each made it fail:
no entries for NULL, no old tuple of an UPDATE, no invalidation after DDL, no check for a gap between chunks, and an AND with a fallible first operand.
With the threshold of 32 readers removed, 42 scenarios of row filters passed.

A later, independent check found no defect. It compared each side effect of a rejected row in `processRow` with `GetInterest`, and added
`TestRoutedSubscribersEqualTheirSlices`: partitions with different column orders, rows that move between filters and partitions, prepared transactions, changed filters, a dropped column and relay kills.
All scenarios of `testbed/compat` also passed with the threshold of 32 readers removed, blocks of 2 KiB, no tail in memory and no pause of the scan.

## Gain

In one run on 32 idle cores, `BenchmarkThousandStreams` took 192 µs of CPU time for each commit without the router, and 9.8 µs with it. It has no network.

## Costs

- Up to 32 readers nothing is routed, so the 14 streams of freight keep their path and their latency.
- Followers wake every 0.2 ms times their number. The first version used 0.05 ms; 70 appliers then took 3% of a core each at 43 txn/s, because each committed every transaction alone.
- Prepare entries and verdicts reach every stream.
- An entry above 256 KiB makes every stream open a reader of its own for a moment.

## A small slice behind a backlog

One goroutine decompressed and filtered the whole log, at about 200 ns for each commit. With a thousandth of the rows, nearly every block has a match.

| Option | Result |
|---|---|
| A summary or an index stored with each block | Not built. Nearly every block must still be decompressed, which is about 60 ns for each commit, so one core gains at most three times. |
| Build the router's chunks from the files, in parallel | Not built. Hashing and sorting every row costs about as much as the filter. |
| A reader for each range of LSNs | Not built. Each needs a seek, and counts toward the limit above which all readers get small buffers. |
| **Decode and search the next blocks in parallel, with a copy of the filter's interests** | Chosen. If an entry changes the interests, the stream searches the rest again. |

On a busy machine, `BenchmarkBacklog` took 134 ns of CPU time for each commit instead of 193, and about the same as before for a twelfth of the rows.
A stream that needs more than half of four successive blocks pauses the scan. Six mutations each made a test fail; two had first survived, because
the test's definitions always ended a block, and because its changes were still in the relay's memory.

On 32 idle cores, `testbed scale slice --commits 20000000` passed 44, 47.6 and 48 million commits a second, against 5.43, 5.49 and 5.76 at 10f5c061.
That is 8.7 times by the medians, and **misses the target of ten**. The scan then uses only about five cores, so a serial part limits it. That part was not profiled. The first suspects are the
network write after each block, and the applier, which writes its 20,000 rows in the same 0.4 s.

## Independent test with real appliers

A model that had not written the code gave 40 appliers of one relay 15 forms of filters, on integers and `varchar`, with NULL, TOAST values and `REPLICA IDENTITY FULL`. Rows moved between the filters, also in prepared transactions, while filters changed and processes were killed.
Three backlogs of 160,000 commits each had a changed filter, and an added column, a `TRUNCATE` or a `VACUUM FULL`. All 17 comparisons of all subscribers with their slices were equal. A coverage build confirmed that both the router and the scan ran, but no chunk was evicted.
