# Random compatibility testing

## Problem

Each package had its own differential test, but nothing ran unknown schemas through the relay and the
applier together. The worst defect, a subscriber that differs while it reports `streaming`, arises
between packages: the decoder, the filter and the applier each do something defensible with a schema change.

## Design

| Decision | Alternative, and why it lost |
|---|---|
| A round of 100 cases shares three servers, a relay and two appliers. | Servers for each case: a one-case scenario takes 3 to 8 s on the loaded machine, against about 0.3 s for a case in a round. Not built: servers that outlive rounds, since one failure would then affect later seeds. |
| Scripts predict nothing. Statements may fail, with `lock_timeout = 2ms`, and a session reads the columns that it sees before each statement. | A model of rows, locks and transactional DDL would be a second implementation to debug. The price is that 8% of the statements fail. |
| Subscribers start with every table, column and label that a script may create. Columns are renamed between phases. | DDL on the subscriber in reaction to each stop costs a retry interval each. Scenarios cover those stops. |
| Expected rows come from `pg_publication_tables` and plain SQL. | `pgfanout verify` shares the product's resolution of the slice. |
| Only two documented stops are repaired, by the command in their message. Any other fails the round. | Repairing every stop would hide false conflicts. |

A seed fixes the statements of a case as long as the same statements fail. Timing between cases, copies and
kills is not reproducible. An automatic copy erases earlier differences in its table, so half of the
phases of a case have no DDL, and every phase ends with a comparison.

## Defects found

"Silent" means that the subscriber differed while `streaming`. The scenarios in
`testbed/compat/testdata` hold their regression tests.

| Defect | Effect | Found by | Fix |
|---|---|---|---|
| A table that was dropped and created again kept its old rows. | Silent | 4 of the first 8 rounds | A Created message empties the table. |
| A prepared transaction rewrote a table and then updated it. The rewrite was known only at the verdict. | False conflict | 1 of 24 rounds | The Prepare entry names the table, which is copied after the verdict. |
| `resync --table` refused a table that the publisher had renamed or dropped since the stop. | The printed remedy failed | 1 of 24 rounds | The stop's table is accepted. |
| Two descriptors gave the same SQL with different unused parameters. | Protocol error, hidden by the reconnect | Reading the log of a running round | The SQL names its descriptor. Rounds now fail on such errors in a log. |
| `DROP price`, then `RENAME new_price TO price` | Silent | Scenario | A Renamed message |
| A transaction that spanned `RENAME VALUE` delivered the old label after the copy. | Silent | Scenario | Copies again, or stops if it is prepared |
| Subscriber types rounded a domain's values, or dropped interval fields. | Silent | Review, then scenario | Only lossless conversions are accepted. |
| Without a unique index, the subscriber's `citext` matched another row; a cast to text removed `bpchar` padding. | Silent | Review, then scenario | Rows are also compared by their output text. |
| A table without columns received one row for each statement. | Silent | Review, then scenario | A parameter carries the row count. |
| `=` was not found for extension types outside the search path. | Stop | Review, then scenario | The operator is qualified. |
| `TRUNCATE` omitted a referencing table that awaited its copy. | Stop | Review, then scenario | The others are copied too. |
| A refusal lost the non-ASCII characters of a LATIN1 name. | Unusable remedy | Scenario | The relay converts it. |

The generator found fewer silent differences than reading the code did. Its subscribers mirror the publisher
correctly, and most of these defects need a subscriber that does not. It found no wrong value from the decoder.

### A copy printed `timestamptz` in the subscriber's time zone

Seed 72000 failed on 15a93c5 with a `tstzrange[]` column that is `text` on the subscriber. A later copy of a table with
other types stages the publisher's types, and the subscriber printed them in its own `TimeZone`. The stream and the
first copy print UTC. Such a copy now stages every type that contains `timestamptz` as the stream's text; the cost was
not measured. Setting `TimeZone` for the statement was rejected, because the subscriber's defaults and triggers depend
on it. The scenarios are in `testbed/compat/testdata/time_zones.txt`.

## Wrong guess: pgoutput is always an oracle

- It decodes a prepared transaction after its rollback without that transaction's own `ADD COLUMN` (seen on 15
  and 16). The changes of rolled-back transactions are no longer compared.
- It fails with `could not map filenumber` on the WAL of some rounds; the cause was not isolated. Such a round
  is counted, and is compared only with its slices.
- For a transaction that spanned `RENAME VALUE`, it sent the new label where the log has the old one. Scripts now
  end their transactions first.

`jsonpath` and XML declarations are not generated, because the server's own output changes them; see
[value-format.md](value-format.md).

## Results

On a shared machine with 32 cores and a load average near 280, with `max_connections = 20`:

| Commit | Seeds | Parallel rounds | Time | Cases passed | Statements | Transactions and changes equal to pgoutput | Rounds that pgoutput could not decode | Copies | Documented stops |
|---|---|---|---|---|---|---|---|---|---|
| d9b26d8 | 0 to 71 | 5 | 10 min, then interrupted | 7,200 of 7,200 | 432,940 | 178,310 and 576,127 | 0 | 915 | 50 |
| a1ead1e | 1000 to 1099 | 7 | 11 min 14 s | 9,900 of 10,000 | 581,586 | 227,667 and 737,044 | 7 | 1,376 | 78 |

No subscriber differed from its slice in either run. Why pgoutput failed only in the second is not known.

The round with seed 1009 stopped with a false conflict. A copy ends with the commits that its snapshot lacks,
and one of them changed an identity column, which a set-based statement cannot do. Other entries are then
replayed row by row, but a copy is not, so it failed as a whole. The remedy is to write a copy row by row from
its first UPDATE or DELETE. The round depends on timing; an identity column in
`TestCopyIncludesCommitsThatItsSnapshotLacks` reproduces the failure every time.

### The repeat after the check for replaced columns

On an otherwise quiet machine, with 30 cores and 16 parallel rounds:

| Commit | Seeds | Time | Cases passed | Statements | Transactions and changes equal to pgoutput | Rounds that pgoutput could not decode | Copies | Documented stops |
|---|---|---|---|---|---|---|---|---|
| 875f99d | 0 to 99 | 2 min 49 s | 9,500 of 10,000 | 579,284 | 234,534 and 759,188 | 0 | 1,143 | 63 |
| eea5815 | 0 to 99 | 2 min 52 s | 10,000 of 10,000 | 582,709 | 246,896 and 797,197 | 0 | 1,211 | 64 |

Five rounds (seeds 21, 24, 42, 62 and 91) stopped with "was replaced on the subscriber", although no column was.
`pgfanout.replicated_columns` maps the publisher's `attnum` to the subscriber's. A Prepare entry records its
columns outside its transaction, which would otherwise keep those rows locked. That had two defects:

| Defect | Fix | Test |
|---|---|---|
| After `ROLLBACK PREPARED`, the publisher gives the `attnum` of an added column to the next one, and the record remained. | A Fill message writes every row, so the records of an entry's added columns are overwritten without a check. | `TestColumnsAddedAfterRolledBackPrepare` |
| The filter numbered a prepared transaction's new columns from the last existing one, which is wrong after a dropped column. Found while reading the code for the first; the first fix alone did not pass its test. | They have their own `attnum`. Under a partition root, where it is unknown, they have numbers above 1,600. | `TestPreparedTransactionAddsColumnsAfterDroppedColumn` |

Not recording a prepared transaction's new columns would be simpler. But their descriptor stays loaded after the
commit, so they would have no record, and a real replacement would pass.

Under a partition root that gap remained at first, from the verdict until the table's next change, because only
the provisional number had a record. `TestColumnReplacedAfterPreparedAddStops` shows a subscriber that stayed
`streaming` without the column's values.

| Option | Result |
|---|---|
| Record a provisional column by its name | Not built. A rename before the next change would need its own rule, and records of rolled-back names would remain. |
| Put the root's uncommitted descriptor into the Prepare entry | Not built. It changes the mirror, the log and the filter's cache of routes. |
| An `Added` message in the CommitPrepared entry, whose schema change has the real `attnum` | Chosen. The applier records the column before it runs the verdict, while the prepared transaction still locks the table. The lookup takes no table lock, since that lock can be exclusive. |

### The repeat after prefetching and ordering by value

With 6 parallel rounds on 32 cores, beside [fault campaigns](fault-campaign.md), and the default `max_connections`:

| Commit | Seeds | Time | Cases passed | Statements | Transactions and changes equal to pgoutput | Rounds that pgoutput could not decode | Copies | Documented stops |
|---|---|---|---|---|---|---|---|---|
| 621217e | 5000 to 5099 | 5 min 49 s | 10,000 of 10,000 | 580,322 | 241,820 and 779,522 | 2 | 1,277 | 63 |
| 00dc085 | 6000 to 6099 | 4 min 5 s | 10,000 of 10,000 | 580,482 | 237,826 and 766,860 | 3 | 1,003 | 77 |

The first run missed the prefetch defect that the fault campaign's journal describes, which needs a definition that
the subscriber cannot return.

## Runs with DDL on the publisher alone

Rounds of 100 cases, with kills.

| Commit | Seeds | Passed | Failures |
|---|---|---|---|
| 05e1bce | From 11400 | 7 of 24 | False stops, half of them from the check for truncated tables |
| 15a93c5 | From 71800 | 107 of 112 | Four differences, of which the two that were read were a time zone in text; one logged race with a dropped sequence |
| 5e34ae5 | The same | 112 of 112 | |
| a0519f0 | From 105000 | 114 of 119 | No difference. One needless stop, fixed in 22cda78, and the four below |

These remain:

- Seeds 105002, 105303 and 106202 fail the check of the logs. A range was read while its column was renamed or dropped, and the copy logged
  SQLSTATE 42703 and retried successfully. The check permits only 42P01, and was not changed.
- In seed 105606, case 42, `schema_changes = "all"` omits a unique index with a warning, because an earlier table of the subscriber still has that index name.
