# Changing the publications of a subscription

## The problem

Adding one publication to a subscription stopped it until a `resync` had copied every table again. `ALTER PUBLICATION` avoids that, but changes the slice of every subscription that shares the publication.

## The decision

The change is an `ALTER PUBLICATION` that only one stream has. The slot stores it as a *switch*, with an LSN between two WAL records. Each cursor of that stream inserts a Commit entry there, with a Schema message.
Before that LSN the cursor empties the added publications, and shows the removed ones under aliases. The filter, the copies and the applier's DDL therefore have no new case.

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the log is altered | In the cursor, and only before a switch. A stream that has passed it reads the stored log, and can use the router. | The plan hid inactive publications in `ViewState`. Several readers take the publications from a Schema message directly, and the view would stay in force forever. |
| Who records the switch | The slot has the lists and the LSN. The subscriber stores only the identifiers, before it applies an entry. | If the subscriber chose the LSN, its credential could keep a removed publication forever. With the slot alone, a relay with an outdated copy of the slots could stream past the LSN unnoticed. |
| The LSN | The subscriber's position, if the new publications are the same there as at the log's end, and otherwise that end | Always the end could not continue a subscription whose former publication is already dropped. Always the position would deliver an earlier, perhaps wider definition. |
| Whose file decides | The relay's, confirmed by the applier's | With the relay's alone, two relays whose files differ during a deployment would switch the slot at every failover, and each switch can delete rows. |
| A switch that the subscriber has not applied | The next change replaces it. | A mistaken change that stops the subscriber could otherwise not be withdrawn. |
| The anchor | The entry leaves it unchanged. A slot that has the switch proves that the history has its LSN, because the slot is written later. | No log has the entry, so no relay could check it as an anchor. |
| A new generation for each switch | No | A backup of the subscriber from before the switch would be lost, although the slot can serve it. |

## What I found on the way

`pg.Snapshot.HasEnded` compared the XIDs below 3 like normal ones. The entry of a switch, and that of a relay's upgrade, would have counted as running on a publisher beyond XID 2^31. No test had reached that.

## Independent test

A script changed among nine lists of publications for 15 minutes, up to three times between two comparisons, under `pgbench` with two-phase commits and TOAST rows that cross a filter. It killed the applier, the relays or the subscriber
after most changes. For 10 of those minutes, transactions that wrote every table stayed prepared across the changes. Single runs covered a missing publication, a rejected change that was withdrawn, a backlog before a new publication,
and a change during a major upgrade. No comparison differed, and no subscription stopped without cause.

## Limits

- A failover that erases an applied switch loses the slot, and `resync --rewind` refuses. The relay waits up to a second for its log to have the slot's write, so that needs a standby for which it does not wait.
- A slot keeps eight switches. A ninth waits until `restart_lsn` has passed the second.
- A running copy starts again, because its staged rows name other publications.
- `drop` and `promote` order the pending commits by the configured publications, also for a subscriber that has yet to reach a switch.
