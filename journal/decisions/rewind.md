# Rewinding a subscriber after an asynchronous failover

## The problem

A subscriber with one erased commit needed a copy of its whole slice. The relay deleted the erased entries within 0.5 s of the promotion (an earlier prototype's measurement, not repeated),
so nothing showed which rows were wrong.

## The decision

The relay keeps the erased entries. `resync --rewind` moves the position back to the last shared transaction, and pauses the stream. One Copy entry corrects the tables that the erased commits
have changed, and applies the publisher's later commits to the others. That reuses the paused copy, with its rules for prepared transactions, DDL, owners and saved rows.

Only the chosen options were built, unless the table says otherwise.

| Question | Chosen | Rejected |
|---|---|---|
| How the entries are kept | Hard links to the segments, before `TruncateAfter`. The failover is not delayed by their size, and every reader of a change log works on them. | Extracting keys at the failover needs each subscription's filter, and delays the subscribers that are not lost. |
| Where the histories part | A binary search for the last anchor that both logs have | The relay's fork is a checkpoint, which can be much earlier. It is correct too, but would count shared commits as erased, and refuse shared DDL. |
| The slot | The subscriber's generation plus 1 | With the same generation, a peer's outdated copy of the loss and a standby of the subscriber each need a rule. With a generation from the clock, a command that is killed between its two writes cannot be repeated. |
| Retention for a lost slot | Each relay with an erased log holds its floor, up to half of the limits | A new slot state would need the column that the table cannot get, and could cost other slots their log. |
| The rows of a changed key | A keyed copy: a refresh of the keys of both histories | Undoing needs the old rows, which WAL has only with `REPLICA IDENTITY FULL`. |
| A keyed staging table after an interruption | Discarded. Its keys cover the changes up to the end of one snapshot only. | A refresh would have to add the keys of later changes before the Copy entry can apply those. |
| A keyed merge that fails | That table is copied whole. | The full merge of pending keys would delete every row that the partial staging table lacks. |
| Which rows are saved | The relay names exactly the rows that erased commits have left, and the applier saves them with the cause `erased`. A keyed merge otherwise saves only a row at a key that the publisher has inserted since. | The rule of automatic copies saves the publisher's own later changes too beyond 262,144 keys, which would hide the erased rows. |

A row whose key an erased commit has assigned is deleted before the merge. A sequence can give that key to another row in the new history, which would otherwise inherit the subscriber-only values.

## What failed

**Tables without a key.** The first version copied them whole, as planned. In the fault campaign's first rewind, that stopped a subscriber: its receipts are append-only, have no key, and have a subscriber-only column.
A table that publishes only inserts would have stopped too, with a remedy that removes its kept rows. If the erased commits have only inserted into a table, the applier now deletes those rows, and the table
needs no copy. Without a key it deletes the newest of equal rows, and copies the table if one is missing.

**Exchanged unique values.** The keyed merge of pending keys fails if two rows have exchanged a unique value. In the campaign, the accounts were therefore copied whole in 19 of 19 rewinds.
A rewind now deletes and inserts such rows in one statement, with their subscriber-only values.

**Erased DDL.** The first check passed the Schema messages to a filter, and looked for output. `ADD COLUMN` has none until its `AddedColumnValue` message. The check now also compares the targets.

## Tests

The fault campaign rewinds each subscriber that has an erased commit. It kills the first command within 300 ms, and then disturbs the copy. Four runs with 35 failovers and restores rewound 62 subscribers without a violation.
34 rewinds were refused, because of the workload's migrations, or because the fault had killed the only relay with the erased entries.

In one run on a busy machine, the command took 1.4 s for 250,000 erased rows in three tables with 4 million rows, and the applier 29 s with 133,000 later changes. The relay used 232 MiB, and the applier 176 MiB, including the load of those tables.

An independent test ran 16 asynchronous failovers under `pgbench`, with TLS, the manual's roles, an ordinary owner and TOAST rows that cross a filter. Eight followed a major upgrade. The others had erased verdicts and
PREPAREs, a second failover before or after the command, or killed relays. Both subscribers then equaled their slices, and kept their subscriber-only values. Campaigns with one seed stopped three times at a subscriber
with `removed_partitions = "keep"`. Those are the stops of any pending copy of such a table, and the printed `resync --table` resolved one that a script provoked. The runbook now names them, and the campaign runs the remedy.

## Limits

- An erased schema change in the slice, also a new partition, needs a full `resync`.
- A relay serves its newest entries before it syncs them. If all relays that had the subscriber's last transaction were killed with the publisher, there is no proof.
- Without a checkpoint from before the fork, the relays start a new change log, and no subscriber can be rewound.
- The Copy entry applies all commits since the failover in one transaction, so the rewind takes longer the later it is run.
