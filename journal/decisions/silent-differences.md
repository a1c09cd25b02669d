# Silent differences

## Problem

A subscriber that differs while it reports `streaming` is the worst failure. Row changes were already
compared with `pgoutput`; the remaining cases all involve values that change, or fail to arrive, without
a row change. They came from a review of `decode`, `catalog` and `publication`, and from the scenarios of
`testbed compat`. The tests are `internal/apply/difference_test.go` and
`internal/relay/restartpoint_test.go`. Each was also run without its fix and failed, although those of
RENAME COLUMN failed already at the text of the stop.

## A new table over existing rows

After DROP TABLE and a later CREATE TABLE, the stream assumed an empty subscriber table.

| Option | Result |
|---|---|
| Copy every new table | Not built. Each new partition would cost a snapshot, and would stop a subscriber that does not have the table yet. |
| A `Created` message; the applier deletes the old rows in the same transaction | Chosen. An empty or absent table costs two queries at most. |

The first version missed three cases: a subscription that does not receive every action (it now stops,
since the rows may be an archive), a table that the role cannot write (it was treated as absent), and a
table that appears on the subscriber later, with rows. The first write to a table now requires it to be
empty or already replicated. The cost is that a table which an operator rebuilds under a new OID needs
`resync --table`.

## RENAME COLUMN

The applier reported a missing column, and ADD COLUMN satisfied it.

| Option | Result |
|---|---|
| Always copy | Not built. An ordinary rename of a large table would cost a copy. |
| Copy if the old name still exists | Misses DROP COLUMN followed by ADD COLUMN. |
| A `Renamed` message, and evidence from the subscriber's catalog and rows | Built first. It looked for two different values in the column, and so accepted a stale, populated column of the new name once the right one was dropped. |
| A `Renamed` message, and the subscriber's `attnum` of each published column | Chosen. It is exact and reads no values. |

`pgfanout.replicated_columns` maps the publisher's `attnum` to the subscriber's. A rename is proven if the
column of the new name has the recorded number. Otherwise the applier copies, or stops if the subscription
does not receive every action. A dump and restore renumbers columns, so a record counts only while the
table has its recorded OID.

The same record shows a column that was dropped and added again on the subscriber alone. It is compared
when a session starts to use a descriptor, so the stop comes at the table's next change, and jobs pay
nothing. The applier does not copy there, because the stream does not tell whether a copy would delete
rows that only the subscriber has.

A rename in a prepared transaction is always a copy. The applier cannot wait for the operator before the
verdict, because the prepared transaction's locks block the operator's ALTER TABLE. If a prepared
transaction adds a column and then renames it, no committed state ever has the first name; the mirror
marks the table as rewritten at the PREPARE record.

## ALTER TYPE

ALTER TYPE does not lock the tables that use the type. A row that was decoded before a label was renamed
can commit after the copy that the rename caused, and a subscriber with both labels or a `text` column
accepts it. The filter now compares a row's descriptor with the state. A Commit entry requires another
copy. A Prepare entry stops instead, because each copy would resend it and require the next.

Composite values travel as text, by position. A field that is renamed, or added after one was dropped,
now requires a copy, and the subscriber's fields must have the same names in the same order.

Rows keep their subscriber-only columns through ALTER COLUMN TYPE by their key, which the subscriber converts itself. A
cast from or to `timestamptz` used the subscriber's `TimeZone`, so those values could be reset or move to another row. WAL
lacks the publisher's setting, so the subscription now stops until the operator has converted the column.

## Lossy column types

A list of lossy pairs had 9 source types. Of 20 lossy pairs that the review collected, it refused 3. It was
replaced by a list of lossless pairs, applied recursively through domains, arrays, ranges and composites on
both sides; descriptors gained the type modifiers of domains and fields.

| Publisher, subscriber | Decision |
|---|---|
| `timestamptz`, `timestamp`, in either direction | Refused. One direction drops the time zone. The other was briefly accepted on the wrong assumption that the applier runs in UTC; it uses the subscriber's time zone, which shifts a time inside a daylight saving gap. |
| `json`, `jsonb` | Refused: duplicate keys, key order and spacing are lost. The reverse is accepted. |
| Any string, `character(n)` of another length | Refused: padding changes. |
| `text`, `integer` or another parsed type | Refused: `007` becomes `7`. |
| Any type, a narrower `varchar(n)` | Accepted, since PostgreSQL rejects a longer value. The exception is an excess of spaces, which the applier detects for each value. Inside an array or a composite it is refused. |

## Findings of later reviews

| Commit | Fault |
|---|---|
| 99eb5e8 | Combined schema changes altered or deleted other rows, as when one transaction detached, altered and attached a partition, or enum labels took the names of others. |
| 2ef6e28 | The default of a subscriber's domain replaced an added NULL, and a domain over `text` missed a renamed label. |
| b46ae97 | `wait` succeeded after DDL on the subscriber had recreated, truncated or replaced a table or partition. |
| cae172e | ADD COLUMN passed its value as text to a composite type with another field order or scale. |
| d9fc22d | A MERGE into a partition took that partition's defaults instead of the table's. |
| 4826244 | A running applier did not notice changed composite types, rules and trigger functions. |
| e96a982 | A later copy printed `timestamptz` for a `text` column in the subscriber's `TimeZone`, and the stream in UTC; see [random-compatibility.md](random-compatibility.md). |

Two more faults were reproduced on a server before they were fixed.

**Indirect calls in triggers.** Changes are batched if the text of a trigger function shows that it reads no
table. Text alone does not show that: `NEW.f` calls `f(NEW)` unless `f` is a column, and an overload, an
operator, a cast, a domain constraint, or a default, constraint or policy of the log table can run a query.
The applier now looks these up in the catalog (`TestIndirectCallsPreventBatching`). It does not know the
operands' types, so one cast or domain constraint with an SQL function anywhere in the database makes all
tables with triggers apply row by row. Immutable C functions are accepted, since otherwise installing
`citext` would have that effect.

**A write inside an upsert.** `ExecInsert` evaluates index expressions between the speculative INSERT record
and its CONFIRM record. If one wrote in a subtransaction that aborted, the decoder discarded the parent's
pending row, which `pgoutput` sends. The row is now kept. A nested upsert, for which `reorderbuffer.c` raises
an error, also lost the row and is now a failure of that table (`TestWriteInsideSpeculativeInsertLosesNoRow`).

## Page images after a promotion

This one was explicit, but lost every slot. A promoted standby omits the image of a page that changed
after the redo LSN of its last restartpoint, until its first checkpoint starts. That can take minutes if a
spread restartpoint is in progress; the tests stop the checkpointer instead. Both suspected cases
reproduced as `ErrMissingTuple`:

- **An evicted page.** The relay now polls each standby's redo LSN and evicts only below the lowest. An
  unreachable standby retains at most 16,384 pages. Never evicting was rejected because every decoder
  checkpoint writes the whole cache, and a fixed delay because `checkpoint_timeout` can be a day.
- **A page that changed before the relay's first start.** The relay first ran CHECKPOINT on each standby that was
  behind its start LSN. That needed `pg_checkpoint`, and had to finish in 5 s, which a busy standby does not;
  otherwise the risk lasted until the standby's next restartpoint. The bootstrap now streams the WAL from the
  standby's redo LSN to its own start LSN into the page cache. It reads from the standby, which always retains
  that WAL, and needs no further privilege. Waiting for the restartpoint instead would delay the first start by up
  to `checkpoint_timeout`. A partial read is discarded, because a stale page could give a wrong descriptor. The
  warning remains for a standby that is down, or has not received the start LSN.

The first test of the second case passed without the fix: the relay's own CREATE TABLE had logged the image
of the same catalog page. It now uses a type whose attributes fill pages of their own.

## The cost of a schema change

The suspect was `State.Apply`, which copies the relation map once for each slot. The larger cost was that
each filter then resolved its whole slice again. It now resolves only the partition trees of the changed
relations, unless one of its own publications changed. `BenchmarkSchemaChange` alters one of 10,000
tables; three alternating runs, on 32 cores with a load average above 200:

| For each slot | Before | After |
|---|---|---|
| Ordinary tables | 113, 183, 172 ms; 16 MB | 1.7, 1.3, 1.5 ms; 0.7 MB |
| 100 trees of 99 partitions | 23, 19, 20 ms; 3.8 MB | 2.9, 3.3, 2.5 ms; 0.7 MB |

An earlier single run on a less loaded machine gave 85 ms before and 0.64 ms after. Nearly all remaining
allocation is the map copy, so a persistent map was not worth its code. A change to a subscribed
publication still resolves the whole slice.

## Fuzzing

`FuzzParseControl` covers the control messages, including the two new ones and the descriptors. It ran for
ten minutes (2.0 million inputs) without a failure.
