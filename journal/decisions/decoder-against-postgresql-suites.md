# Decoding what the generators did not write

## Problem

Ordinary SQL broke the decoder in ways that no generator produced. `TestRandomTransactions` now has a dimension for
each of the first three, and all three fail with the decoder of 199f98b: a `Gap` entry, a nil dereference, a wrong value.

| Fault | Cause | Fix |
|---|---|---|
| Rows or slots lost after a parallel query in nested savepoints | A worker's record has the subtransaction's XID and no top-level XID. The decoder took it for a transaction, and discarded that at COMMIT. | Only a record that writes a tuple starts a transaction. Changes that are still unassigned at COMMIT become failures. |
| Panic at an array of an unsupported type | `NewConverter` returned a bound method together with its error, and the caller tested the converter. | It returns nil. Any panic of a conversion becomes a failure of that table. |
| NULL in a value of a row type | Fields beyond the stored count were assumed NULL; the server reads `attmissingval`. | The converter gets the missing values. Since VACUUM FULL clears them, it marks the tables that store the row type as rewritten. |
| A stale default after ALTER TYPE | SQL returns `attmissingval` only in send format, which depends on the type's fields and labels. | The value is stored with those, and reshaped for the current type. |

Merging a misjudged subtransaction into its owner was not built: two buffers do not record their relative order.

## PostgreSQL's own suites

`testbed regress` compares the change log with `pgoutput` under the regression and isolation suites. A publication of all
tables makes the server refuse UPDATE on keyless tables, so an event trigger gives them `REPLICA IDENTITY FULL`.
`test_decoding` needs no publication, but prints text, which would have required a second comparison.

The first run found one difference, in the rule that omits unpublished rows: a table that is created, written and dropped in
one transaction was in no publication before or after it. On 19, `attribute_version` and `rowtypes_alter` store composite values that
the server refuses to read, so `pgoutput` fails. The decoder does not check those versions. The figures are in `docs/testbed.md`.

## PostgreSQL 19

| Change, from a comparison of the sources | Effect |
|---|---|
| Page magic 0xD122; `XLP_FIRST_IS_OVERWRITE_CONTRECORD` is 4, not 8 | Two constants. The second matters only after a crash inside a record. |
| `oid8`; eight string methods of `jsonpath` | Converted |
| `pg_publication_rel.prexcept` | An excepted table would otherwise count as listed. |
| `REPACK (CONCURRENTLY)` writes unflagged heap records to its transient heap | They were first taken for a rewrite without rows, which emptied the subscriber's table. The comparison with `pgoutput` cannot see that; a replicated table did. |
| `effective_wal_level` follows the existence of logical slots | The relay has none, so it still requires `wal_level = logical`. |

## Size of the comparison

| Version | Regression suite: transactions, changes compared | Isolation suite |
|---|---|---|
| 15.18 | 3,813; 1,035,685 | 3,309; 1,845,002 |
| 16.14 | 3,830; 1,055,703 | 3,332; 1,845,045 |
| 17.10 | 4,012; 1,065,543 | 3,344; 1,845,124 |
| 18.6 | 4,387; 1,092,369 | 3,364; 1,845,316 |
| 19.0 | 4,678; 1,108,990 | 3,529; 1,845,579 |
