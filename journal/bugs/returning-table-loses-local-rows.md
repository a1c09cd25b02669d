# A returning table lost the subscriber's own rows

**Found by** independent tests of copies, commands and known limits, by models (`copies/second_return_deletes_local_rows`,
`known/returning_table_deletes_local_rows`, `operator/restore_lets_copy_delete_local_rows`, `operator/upgrade_lets_copy_delete_local_rows`).

**Symptom.** A table left the slice, was written on the subscriber, and returned. The automatic copy deleted those rows in four cases: the table had
returned and left once more; the local transaction had begun before the retirement; the subscriber had been dumped and restored; or the table had left
under release 0.2.0.

**Cause.** `has_later_rows` took an XID below that of the last retirement record, or the absence of such a record, as proof that a row was the
publisher's.

**Fix.** A retirement is never replaced by a later one. `pgfanout.retirement_writers` has the transactions that were running at the time, and its own
`xmin` shows a restore, after which every row counts as local. A table that enters the slice without being retired is retired at an unknown time, with
the same effect.

**Rejected design.** `pg_current_snapshot()` omits subtransactions, and includes the subscription's own prepared transactions. The list comes from
`pg_locks` instead.

**Limit.** A partition, or a table that returns while the stream is paused, was not protected if it left under 0.2.0, until a [later fix](missing-records-of-earlier-releases.md).

**Test.** Scenarios in `testbed/compat/testdata/local_rows.txt`.

**Cost.** A new table in the store. After a restore, a retired table with rows returns only by `resync --table`.

**Regression.** An independent test of upgrades, by a model, found a false stop for a table that a transaction prepared under 0.3.0 had retired. The migration
now also records the prepared transactions.

**Scripts** of the later independent tests, by models: `upgrade/upgrade_during_prepared_drop_blocks_returning_table`.
