# Design reviews of the product code

The packages were written in parallel, so the risks were logic written twice, functions that
lost their last caller, and files that gained a second job.

## Release 0.1.0

### Method

`cmd/pgfanout` and `internal` were read in full, except `coordinator` and `testbed`, which are not the
product, and `wal`, `datum`, `rowfilter`, `nodetree` and the memory filesystem, which were read in part.

| Tool | Result |
|---|---|
| A detector of repeated runs of six lines | 81 pairs, mostly import lists and constant blocks. It found none of the duplicates below, which are short or differ in their names. |
| `deadcode -test` | Nothing. |
| `deadcode` on the binaries | Four functions and the memory filesystem. It keeps the exported methods of a type that reflection can reach. |
| A `go/types` list of definitions without a use outside tests | Seven more methods. |

### A silent difference

A published table with another access method than `heap` was copied once and never updated, because
WAL has no heap records for it. The mirror now reads `relam`, and `Target.Check` refuses such a source.

A Failure message at the first row, as for an unsupported type, cannot work: no row arrives. The schema
change therefore requires a copy, and the copy is refused with the cause and the remedy. After
`SET ACCESS METHOD heap` the copy proceeds without a command, unless the publication omits an action.

A method that uses the heap handler is refused too. Accepting it would need a mirror of `pg_am`, and
refusing it lets the tests run without an extension. No real columnar extension was tested.

### Duplicates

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

### Dead paths

- `wal.Reader.Next` and `Decoder.Feed` were a second way to read records, which only tests used. The
  comparison with `pg_waldump` and the catalog tests therefore did not run `ReadBatch`, which the relay
  uses. Both are removed, and the tests use batches.
- `Filter.GetLastEntry` had no caller, yet the filter kept state for it at every entry. It is removed
  with its assertion, and `Filter.Skip` with its test.
- Also removed: `wal.Reader.Feed`, `GetCursor` and `Rewind`, `Decoder.SetTimeline`, `changelog.Reader.Poll`,
  `TupleReader.Reset` and `Client.GetRelayName`.
- The memory filesystem moved to `vfs/vfstest`, and `AppendRow` to `entry/entrytest`.

### Files with two jobs

| Package | Separated |
|---|---|
| `apply` | sending parts from applying an entry; reports from progress |
| `apply/store` | fencing and lock keys from opening the store |
| `apply/target` | fingerprints from the table definition; statement shapes from SQL generation |
| `decode` | the state's encoding from the checkpoint file; the XID table from a transaction |
| `publication` | one target from the resolution of a slice |
| `relay`, `relay/slotstore` | copy support from admission; failover from slot updates |
| `status`, `check`, `cli` | merging from the report; the flush measurement; `skip`, `resync` and `drop` |

### Vocabulary

Functions named by a bare verb, such as `use`, `examine` and `advance`, gained a noun, and a few metaphors
became technical terms. Methods whose receiver is the noun, such as `Log.Append`, keep their names. No
comment kept a diary.

### Open

While a relay refuses a copy, the applier logs the same error every second, and its state leaves `blocked`
for a moment at each attempt. Opening the stream clears the failure, and the refusal follows it.

## Release 0.2.0

### Method

This review did not read all of the 57,000 lines. It read the packages that had no tests, and searched the rest for quoting,
catalog queries, lock queries, retry loops, encodings, and equal names of functions and constants.

| Tool | Result |
|---|---|
| The detector of repeated runs | 143 pairs. Those examined were import lists, constant blocks and flag definitions. It again found none of the duplicates below. |
| `deadcode`, with and without `-test` | Only the support code of tests |
| A count of each identifier's uses | `store.ID.QueueAddTable`, and two fields of `published.Key` that a query filled and nothing read. All are removed. |
| Lengths of functions | None above 65 lines |

### Fixed

| Finding | Copies | Now |
|---|---|---|
| Polling until a timeout, in `adopt` and `promote` | 3 | `task.Poll` |
| The test for a refusal's code | 2 | `protocol.HasCode` |
| The query for a primary's timeline | 2 | `sqlconn.TimelineExpression` |
| The distance at which a seek beats a scan; the offset in type modifiers | 2 each | `changelog`; `pg` |
| `apply/monitor.go` also held the state that all connections share, and the description of lock holders | | `activity.go`, `stall.go` |
| `apply/schemaeditor.go` chose schema changes and executed statements | | `schemastatements.go` |

Identifiers and literals are quoted by `pg` alone, and no code searches an error's text.

Thirteen packages had logic but only the tests of their callers: `codec`, `pg`, `task`, `schema`, `logreader`, `hosts`, `peers`,
`slicequery`, `builtin`, `cycle`, `sequences`, `adopt` and `provision`. Each now has its own. They found no defect. The strongest compares
the SQL condition of 31 partition bounds with the rows that PostgreSQL routes. `vfs` is tested together with `vfstest`.

### Not fixed

| Finding | Why it remains |
|---|---|
| `apply.entryWriter` has 20 fields and 45 methods in 9 files. It writes the parts of a large transaction, installs copies and runs schema changes, and `schemaEditor` embeds it. It is the nearest thing to the former `session`. | All three jobs share one subscriber transaction. The fields of the parts should become a type of their own first. |
| `apply.progress` has 25 fields: positions, the relay's client and four kinds of problem, under one mutex. | A report reads them together. The problems could be a type of their own. |
| `relay.relay` has 44 methods in 12 files, `decode.Decoder` 67 in 13, and `publication.Filter` 56 in 6. | The last two are state machines of one goroutine. The first mixes HTTP handlers with the ingestion loop. |
| Package `apply` has about 60 files beside its subpackages. | It follows from `entryWriter`. |
| Four queries find a prepared transaction's locks through `virtualtransaction`: in `apply/yield.go`, `store/staging.go`, `store/ownership.go` and `publisher/snapshot.go`. | They select by different conditions, and a common join would change their plans, which was not measured. |
| Lock holders are described three times: `publisher.DescribeLockHolders`, `tableCache.describeLockHolders` and `stallSQL`. | They answer different questions, and merging them changes messages. |
| `apply/target`, `apply/ddl` and the copy's SQL functions each read the subscriber's indexes and columns. | They need different properties. One model would make every load as costly as the largest. |
| `prepares` and `stream.readPrepares` each group nearby LSNs into one scan. | One reads headers, and the other filters whole entries. |
| `hosts.UsePrimary` and `hosts.WaitForPrimary` keep their own polling loops. | They are on the failover path, and `task.Poll` would not shorten them. |
| `testbed/process`, `testbed/values` and `testbed/logcheck` have no tests of their own. | They are not the product, and its tests run them. |

## Release 0.3.0

### Method

The change since 59b1c9e, about 36,000 added lines in 721 files, was searched with `golangci-lint`, with `deadcode` (with and
without tests), for repeated runs of five and six lines, for functions with similar token sequences, and by the number of methods
of each type. The main candidates were read; the change was not read in full. The linter found nothing. `deadcode` found no function
without a caller, and no product function that only tests call. Most repeated lines were imports, and the comparison of tokens
found the duplicates that were shorter than five lines.

### A god object

`apply.schemaEditor` had grown from 38 methods to 120 in 21 files. Its call graph had layers, which are now types:

| Layer | Types, with their method counts |
|---|---|
| The order of steps | `schemaEditor` 6 |
| Structure | `partitionEditor` 25, `rowRemover` 5 |
| Names | `tableNamer` 14 |
| Single objects | `tableClaimer` 16, `columnEditor` 11, `tableDetacher` 7, `dependentEditor` 5, `typeEditor` 4 |
| Catalog and statements | `ddlRunner` 27 |

Calls go only downward, and a call to another editor names its type. The editors share one `ddlRunner`, because each statement
invalidates the catalog for all of them. Separate packages would let the compiler enforce the direction. They were not tried, since
`schemaState` and `controlConnection` would have to be exported first.

### Also fixed

| Finding | Now |
|---|---|
| `order` and `prepares` each defined `isVerdict` | `entry.Header.IsVerdict` |
| `filecheck.go` repeated the statement of `Store.AcceptTable` | It calls that method |
| Five generators repeated the selection of cases and the count of copies, four their description, and two the savepoint around a statement | `listCaseIndexes`, `countCopies`, `roundIdentity`, `generatedTransaction` |
| Seven files of `apply`, `copier` and `cycle` queried the applier's own tables | The queries are in `store` |
| `parents.go` and `members.go` also decided ownership and names | `claim.go`, `tablenames.go` |
| `store/ownership.go` was about prepared transactions, not the ownership of objects | `store/prepared.go` |
| `compression`, `weakcache`, `rowfile`, `vfs`, `process`, `values` and `logcheck` had no tests of their own | Each has some. They found no defect |
| `Obstacle`, `stager`, `stream.stage`, `Borrow`, `loan`, `prepareEarly`, "by hand" | `CopyReason`, `stagingLoader`, `messageHandler`, `RunQueries`, `resumeSignal`, `prepareBeforePosition`, "manually" |

### Remaining

| Finding | Why it remains |
|---|---|
| `ddl.Generator` has 75 methods, and `store.Store` about 70. | The first only appends statements, and the second is a list of queries. |
| `target`, `copier` and `apply/refill.go` call functions of the schema `pgfanout`. `slicequery` reads `table_origins`, and `publisher` has its own tables there. | The calls are parts of generated statements. The other two run on the publisher. |
| `Fill`, `refill` and "held stream" are not standard terms. | The first two run through the log format, the decoder and the applier, where `rewrite` is taken. The glossary defines the last. |
| `chooseItem` and `MustExec` are each in two packages of the testbed. `monitor.runQueries` resembles `runWithTimeout`, and two generators describe failures alike. | They are short, or differ in their context or output. |
| `entrytest` and `targettest` have no tests of their own. | They serve tests. |

## The relay's god objects

| Type | Own methods | Parts |
|---|---|---|
| `decode.Decoder` | 92 to 38 | `transactionStore`, `rowFileWriter`, `rowEncoder`, `heapDecoder` and `entryWriter`. None refers to the decoder. |
| `publication.Filter` | 66 to 39 | `sliceState`, `changeDescriber`, `routeCache` and `openEntry`. The filter embeds them, and none refers to it. |
| `relay.relay` | 50 to 12 | `authenticator`, `historyChecker`, `streamSupervisor` and `primaryRegistry` receive what they use. `server` and `slotAdministrator` still embed the shared state. |
| `stream.Options` | 29 to 9 | `copyErrorClassifier`; `copyPlanner` and `switchWriter`, which still embed the options. |

[Decoding](decode-speed.md) is as fast as in 59b1c9e on idle cores.

## A second review of release 0.3.0

### Method

The 6,500 lines added since f969fc0 were read where they belong to `internal`. A large type was judged by its fields, and by
which of its methods write them.

| Tool | Result |
|---|---|
| The detector of repeated runs | Imports, constant blocks and tables of test cases |
| Similar token sequences of functions | About 50 pairs. Most are accessors under a mutex, or loops that collect one field. |
| `deadcode`, with and without `-test` | Nothing in the product |
| A `go/types` list of definitions, fields and parameters that nothing reads | `Writer.WriteBulk`, `CodeInvalidSchemaName` and two fields of `published.Column`, which are removed. The others are mostly map keys and interface methods. |

### Types with several jobs

| Type | Own methods | Separated |
|---|---|---|
| `target.Table` | 77 to 51 | `tableBuilder` has the methods that set its fields, and `CopyGenerator` the statements of a copy. Both embed the table, in which only a cache and a counter change later. |
| `changelog.Log` | 67 to 47 | `readerMemory` and `prepareRegistry` do not refer to the log. `appender` does, to publish its blocks. |
| `cli.application` | 46 to 28 | It defines the commands. Their bodies receive a `console`, except those that need the shared flags. |

`target/build.go` also modeled indexes, and `target/trigger.go` also chose roles. Those are now in `indexes.go` and `ownercode.go`.

### Large types with one job

| Type | Methods | Why it stays whole |
|---|---|---|
| `ddl.Generator` | 77 | It has no I/O. Its methods append statements and update one catalog, so every part would need both. |
| `store.Store` | 73 | It holds a connection and a subscription's ID. Its methods are queries that share almost no other state. |
| `order.Sequencer` | 70 | It is the one state machine that the simulation runs. Records, the table of PREPAREs and the memory between sessions are already types. |
| `faults.actor` | 66 | It holds one fault's context and random source, and its methods are the faults and their steps. |

### Also fixed

| Finding | Copies | Now |
|---|---|---|
| The condition that a row has a subscriber-only value | 4 | `pg.FormatAnyNotNull` |
| The digest of a row | 2 | `pg.FormatRowDigest` |
| The identity of a column in its owner | 4 | `ddl.Column.GetOwnerColumnID` |
| The OIDs of truncated tables | 2 | `joinMemberOIDs` |
| Five SQLSTATE constants; reading an error's SQLSTATE | 2 to 5; 2 | `sqlconn` |
| One statement on a new connection | 4 | `pgserver.ExecuteSQL` |
| `SettleVerdicts`, `ReleasePrepares`, `wasRejected` | | `RunAnnouncedVerdicts`, `RollBackPreparesToResend`, `hasEntryFailed` |
| `cmd/testbed` and `cmd/coordinator` had no tests. `schemadiff.Compare`, the recovery of slots and the pool of row buffers had none of their own. | | Each has some. They found no defect. |

### Remaining

| Finding | Why it remains |
|---|---|
| The own tests of `verify`, `adopt`, `ingest` and `datastore` cover 2% to 5% of their statements. | The rest needs running daemons. The tests of `cli` cover 80% of `verify` and 76% of `adopt`. Those of `relay` run the other two in a child process, where coverage was not measured. |
| The generators of hierarchies and of columns have similar loops of ten lines for a transaction. | Sharing the loop through a callback was tried, and added about 20 lines. |
| `cmd/pgfanout` has no test. | It has 17 lines, and calls `cli.Run`. |
