# Design review of the product code

The packages were written in parallel, so the risks were logic written twice, functions that
lost their last caller, and files that gained a second job.

## Method

`cmd/pgfanout` and `internal` were read in full, except `coordinator` and `testbed`, which are not the
product, and `wal`, `datum`, `rowfilter`, `nodetree` and the memory filesystem, which were read in part.

| Tool | Result |
|---|---|
| A detector of repeated runs of six lines | 81 pairs, mostly import lists and constant blocks. It found none of the duplicates below, which are short or differ in their names. |
| `deadcode -test` | Nothing. |
| `deadcode` on the binaries | Four functions and the memory filesystem. It keeps the exported methods of a type that reflection can reach. |
| A `go/types` list of definitions without a use outside tests | Seven more methods. |

## A silent difference

A published table with another access method than `heap` was copied once and never updated, because
WAL has no heap records for it. The mirror now reads `relam`, and `Target.Check` refuses such a source.

A Failure message at the first row, as for an unsupported type, cannot work: no row arrives. The schema
change therefore requires a copy, and the copy is refused with the cause and the remedy. After
`SET ACCESS METHOD heap` the copy proceeds without a command, unless the publication omits an action.

A method that uses the heap handler is refused too. Accepting it would need a mirror of `pg_am`, and
refusing it lets the tests run without an extension. No real columnar extension was tested.

## Duplicates

| Logic | Copies | Now in |
|---|---|---|
| Connecting to a subscriber, closing, `client_encoding`, SQLSTATE tests | 2 each | `sqlconn` |
| CRC-32C table; checksum comparison; checksum trailer | 4; 4; 2 | `codec` |
| Encoding of a position | 2 | `codec` |
| Iteration over messages; row field sizes | 2 each | `entry` |
| Column lookup by name | 4 | `schema.Table.FindColumn` |
| Conversion of text for display; of publication names | 2 each | `datum.DecodeText`; `publication.EncodeNames` |
| The keys that a relay requires | 3 | `config.RequireRelayKeys` |
| Test for a store error | 3 | `ingest.IsStoreError` |
| List of states; binary COPY delimiters | 2 each | `protocol`; `pg` |
| Numeric sign values; division into days | 2 each | `datum` |

Sharing the connection code unified two timeouts. The applier waits 100 ms instead of 1 s to send
Terminate, and a command waits at least 10 s for all hosts of a subscriber's DSN together.

These stay separate:

- `wal` has its own CRC-32C, which is PostgreSQL's format and has an assembly version.
- The retry loops of the applier, the relay and the supervisor have different policies and share only `task.Sleep`.
- The manifest, the checkpoints and the state files share the checksum but not a container: the manifest
  is overwritten without free space, and a state file is text.
- The applier quotes text that it cannot convert, because it stores the result. `datum.DecodeText` returns it unchanged.
- Loops on the per-row path call `entry.CutMessage` directly instead of taking a callback.

## Dead paths

- `wal.Reader.Next` and `Decoder.Feed` were a second way to read records, which only tests used. The
  comparison with `pg_waldump` and the catalog tests therefore did not run `ReadBatch`, which the relay
  uses. Both are removed, and the tests use batches.
- `Filter.GetLastEntry` had no caller, yet the filter kept state for it at every entry. It is removed
  with its assertion, and `Filter.Skip` with its test.
- Also removed: `wal.Reader.Feed`, `GetCursor` and `Rewind`, `Decoder.SetTimeline`, `changelog.Reader.Poll`,
  `TupleReader.Reset` and `Client.GetRelayName`.
- The memory filesystem moved to `vfs/vfstest`, and `AppendRow` to `entry/entrytest`.

## Files with two jobs

| Package | Separated |
|---|---|
| `apply` | sending parts from applying an entry; reports from progress |
| `apply/store` | fencing and lock keys from opening the store |
| `apply/target` | fingerprints from the table definition; statement shapes from SQL generation |
| `decode` | the state's encoding from the checkpoint file; the XID table from a transaction |
| `publication` | one target from the resolution of a slice |
| `relay`, `relay/slotstore` | copy support from admission; failover from slot updates |
| `status`, `check`, `cli` | merging from the report; the flush measurement; `skip`, `resync` and `drop` |

## Vocabulary

Functions named by a bare verb, such as `use`, `examine` and `advance`, gained a noun, and a few metaphors
became technical terms. Methods whose receiver is the noun, such as `Log.Append`, keep their names. No
comment kept a diary.

## Open

While a relay refuses a copy, the applier logs the same error every second, and its state leaves `blocked`
for a moment at each attempt. Opening the stream clears the failure, and the refusal follows it.
