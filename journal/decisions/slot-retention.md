# Retention with several relays

## Problem

A slot must be durably marked lost before the last copy of its log is deleted. A relay that is short
of space may instead raise its own floor if a peer holds the range.

## The simple rule is wrong

All relays have the same log and usually the same cap, so they reach it together. Each sees that the
other holds the range, and both delete it while the slot is still active. With that rule planted,
`TestSomeRelayRetainsEverySlotThatIsNotLost` fails.

Options:

1. A lease on the range, stored on the publisher. It adds a protocol, and needs the publisher.
2. An order among relays: by `max_log_size`, then by name. A relay leaves a range only to a peer that
   is higher in the order, and the highest must keep it or mark the slot lost.

The second needs no communication beyond each peer's floor and end, however stale, so it was chosen.
It assumes that a relay's `max_log_size` does not change while peers rely on its earlier value.

## Mark first, delete later

`PlanRetention` returns the slots to mark and a deletion limit that still protects those slots. The
limit rises only when a later input shows them as stored. A caller whose compare-and-set fails
therefore cannot delete too much.

## A restored subscriber

A subscriber restored from a backup asks for a position below `restart_lsn`. If the log still has
it, `Resume` moves the slot back. Otherwise the next retention pass would delete the log that the
subscriber is reading.
