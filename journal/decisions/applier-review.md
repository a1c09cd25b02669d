# Review of the applier

The applier's end-to-end tests passed, but they rarely reach the moments between an error and the end
of a session. An independent review read `internal/apply` against P1 to P5, and wrote a test for each
suspicion before fixing it.

## Bugs

Each test failed on the code before the fix. The first two show the faulty step; neither loss was
reproduced end to end, because each needs a race.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| Lost transactions | In a cancelled session `drain` did not submit the open batch, yet returned nil if no job ran. The next directly applied entry could store a position past that batch: on the control connection, which outlasts the cancellation, or on a writer whose socket was not yet closed. The monitor cancels after DDL on the subscriber, which is when a renamed column arrives. | `drain` returns the cause. | `TestDrainFailsAfterCancellation` |
| Lost transactions, or a PREPARE after `drop` | Lanes connect lazily and checked only the epoch, which an operator's command and a crash of the subscriber leave unchanged. A session that had not noticed either could write on its outdated state. After `resync --table`, job n+2 would take the operator's record for that of the failed job n+1. | The control connection holds a random advisory lock, and a connection joins only while that is held. | `TestJoinFailsAfterSessionIsFenced` |
| Endless restarts, shown as `streaming` | After TRUNCATE, a second descriptor of the table in the same transaction was loaded on the control connection. Deparsing a CHECK constraint locks the table, so it waited for the applier's own lock. | The descriptor is mapped to the definition already read. | `TestDescriptorChangesAfterTruncate` |
| No confirmations during a long or prepared TRUNCATE of a partitioned table, and a restart after 30 s | The monitor's fingerprint used `pg_partition_tree`, which locks the partitions. | A recursive query of `pg_inherits`. | `TestFingerprintTakesNoTableLock` |
| Endless restarts of a batch that takes over 30 s | `await_commit` looked only 16 batches back for a running one. A lane that started further behind polled until it gave up. | It looks 1,024 back after the first second. | `TestAwaitCommitBlocksOnDistantBatch` |
| A conflict without an LSN, which `skip` refuses | The cause was stored as text. If the conflict was a character that the subscriber's encoding lacks, storing it failed too. | The cause is stored quoted, in ASCII. | `TestSkipOfTextOutsideSubscriberEncoding` |
| A hidden duplicate in a second unique index | An UPDATE with the unique values that the planner last saw may be reordered. A directly applied transaction, or a prepared one with unknown keys, could have changed them in between. | Both set the barrier, and values from before it are unknown. | `TestBarrierInvalidatesUniqueValues` |
| The applier exits with code 3 during a second `resync` | The time of the first loss was reset only by another kind of error. | The timer belongs to one generation. | `TestLossTimerRestartsForEachGeneration` |
| `status` omits in-doubt GIDs of a lost slot | Transactions prepared ahead of the position are not in the stored state. | They are read from `pg_locks`. | `TestProgressListsTransactionPreparedAheadOfPosition` |
| A leaked goroutine with its connection's buffers | The pipeline's receiver blocked on a fifth acknowledgment that nobody awaited. | It also selects on the context. | `TestReceiverExitsWithUnawaitedResults` |

The exit during `resync` was confirmed end to end with one second between the reset of the slot and that
of the subscriber. Two plain `resync` commands did not trigger it, and a test with that pause would
depend on timing, so the committed test covers only the timer.

One change has no test. The stream was closed just before the session's cancellation, so its reader could
report a failed relay, and a conflict could move the applier and its reports to a relay that is down.

## Suspicions that were wrong

- A run after a failed run on the same lane: it fails in the aborted transaction, or awaits its
  predecessor on the server.
- Endless replay: a failure can only move the exact range toward the head of the stream.
- A later batch that inserts and deletes a unique value hides no conflict, because the earlier batch
  still waits for its transaction, and times out.
- The ring of verdicts: readers and the writer are at most 254 sequence numbers apart.
- Running ahead with `max_prepared_transactions = 2` on PostgreSQL 15: 40 transactions with two reused
  GIDs needed no replay, and a third pending one stopped at its own LSN.

## Wrong results found by reading

Each test failed on the code before the fix.

| Effect | Fix | Test |
|---|---|---|
| A deferrable unique constraint was checked against visible rows, so a duplicate between a pending prepared transaction and a later commit passed. | The check also claims the keys that its transaction wrote. | `TestDeferrableConstraintCoversPreparedRows` |
| A transaction that was prepared ahead of the position, and committed by hand before the next session adopted it, was applied again. | Recovery keeps the markers of the PREPAREs that can arrive again. Such a PREPARE is a conflict. | `TestUntrackedTransactionCommittedByHandIsConflict` |
| Merging hid a value that is too large for an index of the subscriber. | A version is written if an indexed column changes and its indexed values exceed 400 bytes or include an unchanged TOAST value. A smaller row costs one comparison of its length. | `TestMergingHidesNoOversizedIndexRow` |

A claim inserts and deletes a digest in `pgfanout.key_claims`, whose unique index then blocks an equal
claim until the verdict, also after a restart. The alternatives were not built:

- PostgreSQL's own check is a trigger that only a superuser can enable for replicas.
- A check after COMMIT PREPARED would stop one transaction too late.
- Advisory locks need an entry in the server's lock table for each row.

The digest must be equal exactly for equal keys. A collision is a false conflict, and one that never clears,
because the verdict that would release the claim comes later in the stream. PostgreSQL's hashes collide for 1
and -1 as `numeric`, and for 1 and 2^32 as `bigint`. The first version therefore used a column's text, or its
hash if equal values can differ in text and a hash function exists. `TestDeferrableConstraintComparesByEquality`
shows that this was wrong in both directions:

| Key | Effect |
|---|---|
| `(1.0, $1)` and `(1.00, $1)` in a composite with `money`, which has no hash function | A hidden duplicate |
| One `timestamptz`, claimed before and after a change of the subscriber's `TimeZone` | A hidden duplicate |
| `[1]` and `[-1]` as `jsonb`, whose hash is built from those of its numbers | A false conflict |

| Option | Result |
|---|---|
| A table of claims for each constraint, with the key's own types and a unique index | Not built. It is exact by construction, but needs DDL at run time, and would block the operator's `DROP TYPE`. |
| A canonical text, built recursively from the subscriber's type | Chosen. The set of supported types is closed. Only strings and enum values still use a hash, of 64 bits for each value. |

`TestCanonicalTextMatchesIndexEquality` compares it with the sort order of 31 types. The same
reading found that the search of a whole table used `IS NOT NULL`, which is false for a composite value with a
NULL field, and so missed its duplicates (`TestDeferrableConstraintOfWholeTableCoversNullFields`).

## The emptiness check had a timeout

Before it first writes a table, and for a created table, a renamed column or a replaced one, the applier asks
whether the table has a row. That query ran under the 30 s timeout of the control connection. It visits every dead
row before the first live one, and "empty it", the remedy for a table that is not empty, produces such a table if
the operator uses DELETE. Each retry started at the first page, and between the retries the status was `streaming`. Vacuum
would end that, but not while a pending prepared transaction, whose verdict is later in the stream, retains the rows.

The scan now has no timeout, and the monitor watches its backend as it does a writer's. A wait for a lock still
ends, after 10 s, and names the table. An index scan was not tried: a table may have no index, and a bloated one is
no faster. In `TestEmptinessCheckHasNoTimeout`, a foreign partition that takes 32 s stands for the dead rows.

## Unit tests

`TestPlanEqualsSerialExecution` plans random changes for six table definitions, 2,000 seeds each, and runs
the statements of up to six overlapping batches in a random permitted order against an in-memory table.
The rows must equal those of serial execution at every commit and verdict, and no point may pass a
serial conflict. It found no bug; the stale unique values above need too rare a sequence. It detects
each of 12 mutations of the planner. One survived until the model had a CHECK constraint of two columns,
and another survives 1,000 seeds.

`TestRecordFormat` holds the bytes of format version 1. `FuzzParseRecord` ran for ten minutes on two
workers (2259444 executions) without a failure.
