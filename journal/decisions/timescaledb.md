# TimescaleDB, and restarts without progress

All results are from TimescaleDB 2.32.3 on PostgreSQL 18.7. The scenarios imitate its catalogs, because neither Debian nor conda-forge packages it.

## Compressed chunks on the publisher

A copy read `ONLY` the chunk, found no row, and `verify` agreed.

`test_decoding` showed that exact replication is impossible without decoding TimescaleDB's own format. Compression removes the rows without a logical record, or with DELETEs
under `compress_truncate_behaviour`. An UPDATE first logs an INSERT for each row of the batch. Reading without `ONLY` would fix only the copy. So such a chunk is refused.

| Way to detect it | Result |
|---|---|
| Query TimescaleDB's catalog before a copy | Exact, but the stream has no SQL at its position, so it needs a second mechanism. |
| A new file node without a TRUNCATE record | Misses compression by DELETE, and would copy after each `pg_repack`. |
| The name `CHUNK_compressed` | My first choice. It exists only since 2.29, and a test showed that it does not follow `RENAME`. |
| A table with `_ts_meta_count` and the chunk's column names | Cannot miss a chunk, but also matches its siblings and similar hypertables. |

The mirror uses the last, and narrows it by the name if that identifies a chunk. The result sets the flag of a table with another access method, so copies, the stream, `check`,
`verify` and `adopt` refuse by existing code, and `decompress_chunk` causes a copy. The naming before 2.29 is from the source of 2.9 and 2.20; I ran neither.

## Hypertables on the subscriber

The report was an endless retry: a new chunk changed the table's fingerprint, which covered `pg_inherits`, and the rollback removed the chunk. Only partitions belong to the model, so the
fingerprint now omits other children. That alone would have left UPDATE, DELETE, `verify` and `resync` with `ONLY`, which finds no row. A hypertable is therefore named like a partitioned table.

A workload against the extension then found a silent loss: a first copy above 4 MiB swapped the empty hypertable for its staging table, whose heap no query reads. A hypertable is now neither swapped nor loaded without its indexes.

| Attempt | Result |
|---|---|
| Backward index scans, as for other tables | 3,000 transactions over 75 new chunks did not finish in 25 s. Without them they took 13 to 23 s on a busy machine. |
| `IsSequential`, against replays at the creation of a chunk | The replays remained. Removed. |
| The guard inside the statement | An UPDATE failed an assertion of TimescaleDB once a chunk was compressed. The guard is now a separate statement. |

## Restarts

About 45 statements returned one error without a cause, and the applier retried at once. Each now names its cause, which is logged. A cause that occurs three times at one position, over at least 5 s, is reported
as `repeated_error`, and the attempts back off. A limit on all restarts together would stop an entry that needs one for each of many owners or prepared transactions.

Restarts on an idle publisher must not count. I first took any heartbeat at the applied position for idleness, and the test looped as before, because a stream starts with such a heartbeat. Now the last entry read must be that heartbeat.
