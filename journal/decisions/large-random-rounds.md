# Random rounds of 100 cases

`testbed compat` runs 100 cases in a round by default, and the test suite runs only a few. In a large round the copy of
one case pauses the stream, so the transactions of the other cases arrive in a Copy entry. Rounds of the default size failed
in three modes. No failure was a wrong published row.

## Notes on other rows after `--copies`

Seeds 1800000 to 1800003 ended with "a row has lost its note, or has that of another". All four had the same sequence:

1. The case changed only `two_phase`, and left the relay running.
2. The comparison passed before the relay had read the file.
3. The case wrote its notes, killed the applier, and changed or reused keys.
4. The applier stopped for the slot's definition, and the generator ran `resync`.

A resync starts a new slot, has no history, and pairs rows by their present keys. The generator's expectation was wrong.
It now waits until the slot has the new definition, and treats a later request for a resync as a failure. The check of the notes is unchanged.
The first guess, that a paused stream had lost key changes, was wrong: the cases of this mode run one after another.

## Stops

| Seed | Stop | Decision |
|---|---|---|
| 2000001, 2000038 | "may have exchanged the keys", after a volatile default on a root of which only the partitions have keys | Needless. The change log now lists the converted columns, and the subscriber's primary key pairs the rows. |
| 2000026 | "another table of the publisher has taken its name", for a table without a key and with a subscriber-only column | As documented. The generator runs the remedy if the case has dropped a table. |
| 37, 38, 44 | The same stop, for a table that left the slice and returned while the stream was paused | Right, because its keys can have changed meanwhile. The generator runs the remedy. |
| `--columns` 1600000 | A column "does not exist on the subscriber" | Needless; see the next section. |
| `--columns` 1600002 | "a different type of that name" | Needless. Repair SQL had created the type and a view that uses it, so it counted as the subscriber's own. The script now records it. |
| `--columns` 1600000, later | A conversion from `int` to a domain violates the domain's constraint | Needless, because `USING` had replaced those values. The applier now converts such a column once the table is empty. |

## Repair SQL inside a paused stream

If a view prevents a schema change, the repair SQL drops the view, runs the change, and creates the view again. That is right for
one transaction, whose DDL precedes its rows. The Copy entry of a paused stream has many transactions, and the earlier ones
then found their column dropped or converted.

| Option | Result |
|---|---|
| Run the change unless an earlier transaction of the entry uses the table | Not built. It would have to track partitions and types too. |
| Only drop and save the objects; the applier creates them at the end of the entry | Chosen. The view is missing until the copy commits. |

Repair SQL for a missing privilege still runs the change before the whole entry.

## `--pending`

This mode is slow, and does not stall. Its cases run one after another, and each comparison reads the tables of all earlier cases.
Seeds 1700000 and 1700001 passed together in 7 min 39 s on an overloaded machine, at 29 to 72 s for every ten cases from the tenth on.

## Stops must have a cause

A plain round now accepts a stop only after a successful statement on that table in that phase, and a hierarchy round only in a case that has retired a column. That exposed these:

| Seed | Stop | Result |
|---|---|---|
| 940001 | A returning table has subscriber-only values | Right: a column that was renamed outside the slice is retired. |
| 930002, `--copies` | A duplicate key in a copy into an empty table | Right. The round checks that the slice has the duplicate, and drops the key. |
| 910106, `--hierarchies` | A replaced table has subscriber-only values | [An open bug](../bugs/swap-after-added-column-blocks.md) |

Release 0.3.0 fails `TestRandomSwaps`, `TestRandomSubscriberLayouts`, `TestRandomPublicationChangesAndPreparedTransactions` and
`TestRandomFailoverBesideLaggingRelay`, each with rows that differ. It passed six of the campaign's `fail-over-beside-lagging-relay`, whose load leaves no slice idle.
