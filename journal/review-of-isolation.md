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
