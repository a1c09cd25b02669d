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
the whole log since the oldest prepared transaction. A seek for each such verdict makes a start independent of that age. Whether the client had to skip the PREPARE is decided by projecting it again.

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
