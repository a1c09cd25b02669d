# Serving pgoutput from a relay

## Problem

Only an applier could read a relay. A subscriber on a managed service, or a program with a replication library, still needed a
logical slot and a decoder of its own on the publisher. An earlier prototype of 800 lines, without TLS, authentication or retention,
had shown that `CREATE SUBSCRIPTION` converges from the change log, and had met four silent failures. Each now has a test, and each test was seen to fail with its guard disabled:

| Silent failure | Guard | Test in `testbed/consumertest` |
|---|---|---|
| A snapshot that matches no LSN duplicates or loses rows | Package `snapshot` | `TestExportedSnapshotsAreExact` |
| A client acknowledges a row's WAL start, and loses the rest of its transaction | A row's LSN is below the commit's | `TestResume` |
| A subscriber ignores a Rollback Prepared without the end LSN and time of its PREPARE | The verdict finds its Prepare entry | `TestCreateSubscriptionUnderLoad`, `TestPreparedTransactions` |
| `publication.Filter` omits a newly published table, and sends a rewrite's rows as inserts | `publication.Projector` | `TestSubscriberFollowsPublicationAndRewrite` |

The prototype's comparison with a real slot is repeated in every random round of `testbed compat`. Its measurements of CPU time, and of the share of exact snapshots, were not repeated.
Logical messages, origins, the rows' own LSNs and the SQL functions for slots have [their own file](pgoutput-annotations.md).

## Decisions

**Slots are rows of `pgfanout.slots`,** named `CONSUMER/SLOT`. A new table or column would stop each built-in subscription to
`FOR ALL TABLES` on the same publisher, so the additional state is JSON at the end of `lost_reason`, which the compare-and-set already covers. Retention, both limits,
the recovery after a failover, `status` and the alerts then needed almost no code. A lost slot loses that state, and needs none.

**A holder is alive if its relay says so.** A lease with an expiry time would write to an idle publisher forever, and would delay a
relay switch by that time. A relay that does not answer is presumed dead. If that is wrong, its stream ends once it reads the row.

**A separate projector, not a mode of `Filter`.** `Filter` renames a row's columns to the state after its transaction, reads ahead, and
requires copies. pgoutput sends a row as it was written. A mode would have touched most of its methods. The projector shares the membership, the rules and the
row filters. The first version gave a partition's rows the partition's key, as appliers get it. The comparison showed that pgoutput uses the root's, and
a key that is unique only within a partition would mislead a client that compacts by key.

**A verdict reads its Prepare entry when it needs that.** The prototype's design rebuilt the set of pending PREPAREs from `restart_lsn` at each start, which reads
the whole log since the oldest prepared transaction. A seek for each such verdict makes a start independent of that age.

**The slot records the PREPAREs that a stream has refused.** A client that has skipped a PREPARE must not get its verdict. At first the verdict projected the entry again, and was omitted if that failed.
That proves nothing about the earlier stream: if the client had since added a publication with an unsendable row of that transaction, it silently never received COMMIT PREPARED. After a lost TOAST value,
a client that had skipped got the verdict of an unknown GID (by reading). The slot now stores the LSN before the client gets the error, and removes it before a later stream sends that Prepare message.
`TestVerdictAfterRefusedPrepare` failed before the change, and fails without either write.

**A PREPARE from before two-phase commit was enabled arrives as an ordinary transaction.** PostgreSQL sends the PREPARE directly before
its Commit Prepared. A subscriber that fails between the two would then receive a GID that it already has. An ordinary transaction is atomic, and needs no second code path.

**An attempt exports several snapshots.** In one READ COMMITTED transaction each statement has a new snapshot, and all stay importable. One flush and one pass over the log then judge
up to 64 of them. A temporary real slot as a fallback was rejected, because it waits for prepared transactions and needs a logical decoder.

**An entering row gets its TOAST values, or the stream stops.** pgoutput sends such an Insert with unchanged values, and a subscriber stores NULL. One of the first 22 random rounds met a value that no source had.

**Money.** `datum.AppendText` omits the currency symbol. Adding the symbol for everybody passed the tests of that package, but would have changed the text that appliers store in a subscriber's text
column, and a numeric column rejects it. `datum.LocalizeMoney` therefore selects the server's form for consumers only.

**`pg_replication_slots` is a view in a schema of its own.** Putting the schema `pgfanout` first in `search_path` would hide a user's table named `slots`. A temporary view
would write to the catalogs at each login, and has only the consumer's privileges.

**A wide role is reported, not refused.** Only the role's privileges can confine forwarded SQL, and an operator may intend a consumer to read more than it streams.

## Measurements

`docs/consumers.md` has the current figures of `testbed consumer-bench`. In three runs before the annotations, the relay's rate was 14.8 to 15.9 times a walsender's in text, and 25 to 34 times in binary; the target was 4.
The publisher's CPU time for 14 streams was 1/31 to 1/32; the target was 1/20. Nothing was optimized. The walsender took 43 µs for each transaction on that machine, against
the 9 to 21 µs that the prototype had measured elsewhere, and the cause was not examined. At 9 µs the ratio in text would be 3.1.

## Mistakes

- `pg_recvlogical --startpos X --endpos X` confirmed X only if a keepalive preceded the first transaction, and the first keepalive raced with the stream. It is now sent first.
- A slot was marked as lost if its confirmed position exceeded the local log. On a relay that lags behind the one which had stored that position, this lost a healthy slot. A review found it, and
  `TestLaggingRelayKeepsSlot` reproduced it.

## A built-in subscriber that stopped silently

`TestHistoryThroughKillsAndFailover` failed once in CI, and then passed 240 times. After the failover and the last kill of a relay, one apply worker sent no further status update, logged nothing,
and did not reconnect after the relay had ended its stream. The first guess was a lost verdict or a repeated PREPARE.

**The workload can deadlock PostgreSQL's apply worker without any fault, and without a relay.** `history.tag` has `REPLICA IDENTITY FULL` and duplicate rows. `RelationFindReplTupleSeq` takes the first
equal row under a dirty snapshot, and waits for its writer. If that is a transaction which the worker has prepared, the verdict is behind it in the stream:

```sql
CREATE TABLE tag (value int); ALTER TABLE tag REPLICA IDENTITY FULL; INSERT INTO tag VALUES (1), (1);
-- Subscribe with two_phase = true. Then, on the publisher:
BEGIN; DELETE FROM tag WHERE ctid = '(0,1)'; PREPARE TRANSACTION 'a';
DELETE FROM tag WHERE ctid = '(0,2)';
COMMIT PREPARED 'a';
```

| Experiment, each with one subscriber of a relay and one of a real slot | Result |
|---|---|
| That sequence, with subscribers on 15 to 18 | Both wait for a transaction ID. The sender ends the stream after a minute, and the subscriber logs nothing and does not reconnect |
| The test's workload at an offered 1,000 txn/s, without faults | Both stopped in 6 of 6 runs, after 14,000 to 69,000 commits. In the three runs whose lock waits were read, both waited in the same transaction, at a `DELETE` of `history.tag` |
| The same, with a lock that serializes the writers of equal tags | No stop in 3 runs with 471,713 commits |

The test has about 900 commits, and deletes tags mostly near its end, because the table starts empty. That fits the rarity and the time of the failure, whose data is gone.
The test now has that lock. Its duplicates, prepared deletions, faults and checks remain, and the fault campaign still runs the appliers without the lock.
A failure now prints each subscriber's workers, origins, prepared transactions and locks, and the change at which a worker waits.

The other hypotheses were examined as follows:

| Hypothesis | Why it is excluded |
|---|---|
| A restart repeats a PREPARE or omits a verdict, because of a message's LSN or a stale confirmed position | `TestRestartAfterEachMessage` restarts after every message, by request and by confirmation, on both relays and across a failover, and compares the bytes |
| A Rollback Prepared that the subscriber ignores, because its PREPARE has another end LSN or time on the other relay | The same test, also with an origin's time |
| The position at which two-phase commit was enabled changes | The same test. By reading, it is written synchronously before the stream starts, and the compare-and-set of every other write covers it |
| A keepalive confirms a verdict that was not sent | By reading: a keepalive has the end of the last entry that was written to the socket, under the same mutex |
| A verdict is omitted because its entry cannot be projected again | A real defect, described above. It needs a change of publications, which the test lacks |
| The worker blocks in libpq | By reading: the relay closed the socket, which ends any such call with a logged error. The test has no proxy |

The first of those tests fails if a row has its commit's LSN, if a reread PREPARE lacks its origin's time, or if each stream resets the two-phase position.

## A change of `origin` between a PREPARE and its verdict

The stream filtered a verdict by the PREPARE's origin and the *current* option. After a change to `none`, the client stayed prepared; after a change to `any`, it received the verdict of an unknown GID.
A real slot filters by the verdict's own origin (`DecodeTXNNeedSkip`), so it ends the transaction in the first case only if the verdict has no origin.

| Option | Result |
|---|---|
| Always decide as a real slot does | Rejected: with a constant `none`, a manual `COMMIT PREPARED` of an excluded transaction stops a built-in subscriber forever. |
| Record each PREPARE with an origin in the slot | Rejected: a cascaded subscription would need a durable write for each transaction. |
| **Record the option and the start LSN of each stream that changes it** (`slot.OriginHistory`) | Chosen. The write that starts a stream includes it. |

The history is exact for a client that stores its position. Any other client can hold a PREPARE above its start. For the PREPAREs between that start and the end of the WAL at the change, the relay therefore decides as a real slot does.
`TestOrigins` had streamed one slot with both values, and expected the omission of such a verdict. It now has a slot for each value, and the same expected messages.

## Limits

- After an asynchronous failover, a client that starts at `0/0` is checked only against the memory of the relay that served it. A proof would need a durable write before each message, or would have to lose every such slot.
- The log does not order a transaction's rows and its changes of publications. 61 of about 28,000 random transactions differed from a real slot for that reason, counted once for each of four slots.
- A transaction that stays prepared retains the log of every consumer's slot, even outside its slice, until `max_log_size`.

## Independent test

A model that had not written the server followed the manual on a PostgreSQL 18 publisher with two relays. Seven built-in subscriptions on 15 and 18 used
`two_phase`, `binary`, `streaming`, a row filter, a column list and partitions, beside `pg_recvlogical`. During 150 transactions a second, of which 40% were prepared,
it killed both relays and the clients, restarted the publisher and the subscribers, and ran DDL. Checksums of the final rows were equal.
A wrong password, another consumer's slot and another consumer's publication were refused. The remedies for a blocked and a lost slot worked.

**One loss was found.** The stream omitted a PREPARE without a published change, and decided again at the verdict, with the publications that the client named then.
After `ALTER SUBSCRIPTION ... DROP PUBLICATION` between the two, the subscriber never received COMMIT PREPARED, and stayed prepared while its slot advanced.
After `ADD PUBLICATION`, it failed forever on the verdict of an unknown GID. The stream now sends every PREPARE, as pgoutput does, so no state of the client's publications is needed.
Storing the publications of each range of LSNs in the slot was rejected, because the client's start position decides which range it has received.
`TestPublicationsChangeBetweenPrepareAndVerdict` failed before the change.

`check` reported a partitioned table as outside the publications if only its partitions were published. It now compares the table with each of its leaves.
After the change, the rows were also equal after a synchronous failover over TLS, with a transaction in doubt. An asynchronous failover was not tried.
