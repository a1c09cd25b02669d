# Repair wrote the values of a pending transaction

**Found by.** An independent test of the operator's tools, by a model (`known/repair_shows_partial_transaction`,
`operator/repair_causes_conflict_that_it_cannot_find`, `operator/repair_of_pending_delete_has_no_effect_in_copy`,
`tools/repair_refuses_row_of_large_transaction`).

**Symptom.** A repaired row showed a part of a transaction, took a unique value too early, or kept the values of a commit that a failover erased. An
omitted DELETE had no effect in a held copy, or late in a large transaction.

**Cause.** WAL lacks the values before an UPDATE, so `repair` inserted those after it. Omissions were matched by an XID that a Copy entry lacks, and
were kept only for the first 64 MiB.

**Fix.** `repair` stores the row, and the applier inserts it in place of the UPDATE. A Copy entry matches by the message alone, and every DELETE can
be omitted. `verify` expects a row with such a record to be absent.

**Test.** The scenarios of `repaired_updates.txt`.

**Cost.** A new column in `pgfanout.omitted_deletes`. If a failover erases the UPDATE, the row needs another `repair`.

**Faults of the first fix.** An independent test of it, by a model (`commands/repair_refuses_update_of_large_transaction`,
`commands/repair_refuses_row_with_toast_value`), found these. A row whose UPDATE was beyond 64 MiB, or had an unchanged large value in a table
without the action `truncate`, could not be repaired. The log is now read again for such keys, and only `insert` and `update` must be published.
`repaired_updates.txt` has both cases.

An omitted DELETE is applied after all if the operator has restored its row when the applier starts a session (`omitted_delete_keeps_restored_row`).
That needs a key of built-in types.

**Open.** A local TRUNCATE between `repair` and the applier's next check of the files is not reported, because that check consumes the row in `accepted_tables`.

Only the script `commands/repair_refuses_update_of_large_transaction` tests a pending UPDATE beyond `maxRetainedValueSize`, because its scenario exceeded 60 s with the race
detector under load. The time is linear: on a busy machine, `repair` took 11 s behind 100,000 such updates and 24 s behind 200,000, which it reads twice. It corrected
18,750, 37,500 and 75,000 differences in 2.0 s, 4.3 s and 8.8 s.
