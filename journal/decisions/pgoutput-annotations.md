# Logical messages, origins, row LSNs and slot functions for consumers

## Problem

Change-data-capture tools could not stream from [a relay](pgoutput-server.md). Debezium's source (commit fe6f8152) always sets `messages`, resumes inside a transaction by the LSN of its last row,
and calls `pg_replication_slot_advance` and `pg_drop_replication_slot`. The change log had no message, origin or row LSN, and was already 12.0% of freight's WAL, against a limit of 12.5%.
Debezium itself was not run.

## The size of the log

300,000 freight transactions (722,000 rows, 513 bytes of WAL each) were compressed offline in several forms:

| Form | Blocks | Without annotations | With annotations |
|---|---|---|---|
| A Position message before each row | 1 MiB | 12.12% | 12.99% |
| One message with all positions of an entry | 1 MiB | | 12.92% |
| The first form with zstd's default level, and with the next level | 1 MiB | 12.33%, 12.22% | 13.38%, 13.22% |
| The first form | 256 KiB, as in the log | 12.19% | 13.15% |
| ... with the header's LSN as a difference | 256 KiB | 11.73% | 12.70% |
| ... and its XID and time, each at its own offset | 256 KiB | 11.43% | 12.38% |
| ... and all three as adjacent varints (chosen) | 256 KiB | 11.16% | 12.10% |

The guess that one message for each entry would halve the cost was wrong: the cost is the entropy of the LSNs. Higher compression levels made the log larger.
A Position therefore stays with its row, and counts from the transaction's first record, so that a rollback to a savepoint, an omitted table and a row file need no renumbering.
`entry.PackHeaders` pays for the positions, and makes the log of a deployment without consumers 8% smaller.

Best of 15 alternating runs on one core of a busy machine, in ns for each freight transaction:

| Stage | Without annotations | With annotations |
|---|---|---|
| Decoding | 1,065 | 1,125 |
| The filter of analytics, and of one region | 46, 48 | 54, 56 |
| Packing and unpacking headers, in a buffer of 14 MB | 30, 35 | 45, 47 |

The filter's output was byte for byte the same. Decompression takes about 210 ns, and only a reader behind the memory tail unpacks.

Three runs of `testbed consumer-bench` on an idle machine then gave a log of 12.35% to 12.41% of the WAL at 40,000 txn/s, which leaves little margin. A stream was 17 to 20 times as fast as a walsender in text,
and 25 to 33 times in binary. The publisher's CPU time for 14 streams was 1/31 to 1/40.

## Decisions

**Annotations are recorded only while some relay has a `pgoutput_address`.** Recording always would need no switch, but would store every application's messages for nobody.
The data of 0.4.0 needs the following proof of completeness anyway. The condition covers all relays, because one may copy the data of another.

**The manifest has the LSN from which annotations are complete.** A transaction that emitted a message before the recording began may have no entry at all, so no mark in an entry could prove anything.
The relay waits until the oldest active LSN has passed the log's end at its start. A new slot waits for that, and an older slot is refused. The checkpoint and the metadata file were rejected as the place:
a failover can restore an earlier checkpoint, and a peer does not copy the metadata.

**An entry with only annotations is no anchor.** Relays can begin to record at different LSNs, and an applier whose anchor another relay lacks would lose its slot.

**`messages` is refused without `message_prefixes`.** With a default of no prefix, an outbox would silently be empty. With a default of all, a consumer would read outside its slice.

**A message has at most 1 MiB.** The WAL reader already discarded the contents of long messages to bound its memory. A larger one stops only the consumers that are entitled to its prefix.

**Origin names come from the INSERT records of `pg_replication_origin`.** The catalog mirror discards the transactions of other databases, which can change that shared catalog.
A query at the time of sending would be wrong, because the origins of table synchronization are dropped within seconds, and their IDs are reused.

**The SQL functions ask the relay on their own connection,** by an INFO message, and read the answer from `pg_stat_activity`. The connection proves who the consumer is, so the functions need no privilege and no secret.
A `SECURITY DEFINER` function would have needed both, and could not find a consistent point or a restart LSN without the log. Matching the text of queries would miss parameters and subqueries.
An answer in a table would be invisible to a REPEATABLE READ transaction.

**`pg_replication_slot_advance` refuses a position beyond the slot's timeline.** It may be a tool's offset in an erased history, or an operator's current LSN. Accepting the first hides a loss, and losing the slot for the second destroys it.

## What the comparison with real slots showed

- The specification said that Begin has the LSN of the transaction's first record. pgoutput sends Begin lazily, so it has the LSN of the first change that is sent. Only Begin Prepare has the first record's.
- For a COMMIT PREPARED without `two_phase`, pgoutput looks up the origin's name in the catalog as of the PREPARE, and omits the Origin message of a newer origin. The relay sends it.

After `upgrade-publisher` was added, a review found that a message which the new cluster emits before `finish` was lost silently. It now stops the consumers of its prefix.

## Tests

Ten guards were disabled one at a time, and each made a test in `testbed/consumertest` fail. With annotations forced on, the copy and two-phase tests of `internal/relay` and about 600 scenarios of
`testbed/compat` ran without a failure, before that run's time limit.

Built-in subscribers on 15, 17 and 18, with `two_phase`, `streaming`, `binary` and `origin = none`, ran for 31 minutes beside `pg_recvlogical`, through 246 kills and stops of relays and subscribers.
Their rows were equal at the end, and `pg_recvlogical` had the same 871,498 rows and messages as a real slot, in the same order, apart from repetitions.
A second run of 30 minutes added the packed headers, an applier, and the three SQL functions after each of 235 faults, with the same result. Neither run had a failover of the publisher, or DDL other than TRUNCATE.

## Independent test

A model that had not written the server ran five loads, of 22 minutes and 250,000 transactions in total, on publishers 15 to 18 with a synchronous standby and two relays.
The load had messages of both kinds, savepoints, prepared transactions, `COPY`, `TRUNCATE`, DDL, and the origins of sessions, of an upstream subscription and of its table synchronizations.
The 298 faults were 159 kills and 61 stops of relays, 17 kills and 4 failovers of the publisher, and 57 kills of a client or a subscriber.

| Client | Result |
|---|---|
| psycopg2 with `two_phase`, from `0/0`; pgjdbc in binary, with `pg_replication_slot_advance` at each start; on 16 to 18, pglogrepl with `origin = none` | 3.9 million messages and their LSNs equaled those of real slots, which had been created on the standby where the load had a failover. Only psycopg2 received repetitions |
| 732 slots that were created in SQL, about half of them then advanced, through random relays | Each stream started exactly at the returned LSN |
| Built-in subscriptions with `two_phase`, and with `origin = none` | The checksums were equal |

It found one defect, and two omissions of the manual:

- **A restarted relay ended healthy streams of another relay.** While it released the slots of its earlier process, it took over a slot whose client had just moved, if the other relay was stopped and did not answer.
  The client only had to reconnect. That cleanup now never takes a slot from another relay. `TestRestartedRelayReleasesOnlyItsOwnSlots` failed before the change.
- A message has the LSN of its record's end, which is also the LSN of the next row. A real slot merges subtransactions by LSN, and sent the row first in about 1 of 450 transactions. The relay keeps the order of the WAL, and the comparison above undid that exchange.
- `CREATE SUBSCRIPTION` does not send `origin = none` to a server that reports version 15. The relay reports the publisher's version, because the subscriber's catalog queries depend on it.

The first guess for the ended streams was a failover, which the error's text also names; eight failovers did not reproduce them. One further load was discarded, because a deliberately mutated relay had replaced its binary; the comparison reported that mutation's row LSNs.

## Limits

- The LSN of Begin Prepare ignores records before the first heap record. Counting them would create transactions for the records of parallel workers.
- An origin's name that is stored out of line, or whose creation is uncommitted while a relay of 0.4.0 is upgraded, stays unknown. A stream stops with an error at a transaction of that origin.
- `pg_logical_slot_get_binary_changes` and its variants are not provided.
