# An independent review of isolation and large transactions

## Faults

**An old PREPARE of an unpublished table lost a current subscriber.** With `two_phase = false`, `restart_lsn` followed the oldest
pending PREPARE of any table. With limits of 1 MiB of log or 8 MiB of WAL, 80,000 published rows then lost the slot.

| Option | Result |
|---|---|
| Heartbeats always omit a PREPARE without published changes | Not built. If its table is published before the verdict, a subscriber that lags would need a deleted entry, far below any limit. |
| Mark such tables as rewritten at the verdict | Not built. Every subscription would copy the table once for each pending transaction. |
| Heartbeats omit it from half of either limit, and its verdict says whether it is still unpublished | Chosen. |

What remains with `two_phase = false`: the slot still retains a PREPARE that has DDL, or a table of any publication, also outside its
own slice. If the table is published after the entry was deleted, that slot is lost explicitly at the verdict, while one with `two_phase` copies the table.

**Subscriber code saw a transaction that started too early.** The preview stopped at the first table with a trigger or a default, but
the entry then ran that code in the same transaction. Its `now()` and XID were below those of the commits before it. Such an entry,
and one with any message other than rows, is now applied from its start.

## Cases that passed

- A table is published after its rows were discarded or moved to a row file: while the transaction is open or prepared, by the
  transaction itself, with a row filter, by `ATTACH PARTITION`, in place of a dropped table, behind a backlog, with a killed relay,
  and before a rollback. Each ran with and without `two_phase`.
- A failover erases the commit of a row file, or a verdict whose unpublished rows were deleted and whose table is then published.
- A relay copies the row files of an open and of a prepared transaction from its peer.
- A transaction that was written ahead meets a PREPARE, a change of relay, a local row with one of its keys, a narrower row filter,
  or the removal of its table from the publication.

## Left as it is

- An insert-only publication that gains a table during another session's load of more than 16 MiB stops at that commit. The message
  now names this cause.
- A transaction of any size that takes a subscriber-only unique value of a pending prepared one is `blocked`. After `ROLLBACK PREPARED`
  it commits, and the subscription then stops with a conflict at the repeated PREPARE.

## A second independent review

### An old PREPARE outside the slice

The choice above made one decision for all slots, in the decoder. So a PREPARE on another publication's table, or with any DDL, still lost a
slot without `two_phase`.

| Option | Result |
|---|---|
| Keep unresolved Prepare entries in files of their own when their segment is deleted | Not built. It frees every slot, but needs a format, recovery and a transfer between relays. |
| Heartbeats list the oldest PREPARE of each table | Not built. Up to 100 heartbeats a second would each grow with the tables. |
| Each stream raises the PrepareLSN of heartbeats by its own slice, and a verdict lists its transaction's tables | Chosen. It replaces the decoder's floor and the verdict's flag. |

If a table of a deleted entry has joined the slice, the subscription now copies it instead of losing the slot. The decision is by table, so a row
filter does not release a PREPARE. The log knows only the transactions that are unresolved at its end, so a lagging stream releases one only
when it reaches the end that it saw earlier.

### Unpublished tables that exhausted the relay

| Case | Before | Cause | After |
|---|---|---|---|
| One transaction renames a column of a 1,500-column table 4,000 times, with a row after each | 1,902 MiB; others waited 50 s | The limit of 16 MiB counted rows but not descriptors, and the entry defined all of them. | 88 MiB; 0.3 s |
| 1,000 tables with one enum of 20,000 labels | 3,905 MiB; 31 s | Each definition had its own labels, in the catalog, the message and the parsed state. | 110 MiB; 2.2 s |
| One row in each of those tables, and a published one | Not applied in 2 minutes | Both | 111 MiB; 0.1 s |
| `jsonb` or `jsonpath` with many `1e131071`, an array of NULLs, or containers of them | Found by reading | A converter's only limit was 2 GiB, and the row's limit of 4 MiB was checked afterwards. | Converters take the row's limit. |

Each figure is from one run on a loaded machine.

### Cases that passed

- The bytes of a stream, with and without `two_phase`, have no name or value of an omitted column, its constraints and its enum, of a filtered row or its GID,
  of an inheritance child or parent, a materialized view, an unlogged table, a large object or a table that has left a published schema.
- A copy and `verify` beside a prepared exclusive lock on another publication's table; that publication's failing row filter and unsupported type.
- Unpublished: composite types 110 deep, 300,000 subtransactions, 3,000 TRUNCATEs or 8,000 aborted CREATE TABLEs in one transaction, a CHECK constraint
  with 200,000 constants, 1,500 partitions, and a materialized view with 32 MB values.

### Left as it is

- A copy needs the log from the publisher's oldest transaction, whatever its tables. If that is older than the limits, the copy waits, and its slot does not advance meanwhile.
- A table in any publication can make the relay convert a value up to 1000 MiB from a few kilobytes of WAL.
- Each version of a descriptor hashes its types in full, which is the 2.2 s above.
