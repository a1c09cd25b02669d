# The rewrite of a returning table counted as a local write

**Found by** an independent test of canceled copies, by a model. Release 0.3.0 passes it.

**Symptom.** The copy stopped for rows that only the applier had written. The printed `resync --table` resumed it.

**Cause.** The applier converts the column while the table awaits its copy. `renewRetirements` missed the new row versions, because
`pgfanout.has_later_rows` examines no XID above its snapshot.

**Fix.** Since ec102665, `renewRetirements` also renews the retirement of a table that the transaction may have rewritten. The script failed in 6 of 6 runs before that commit, and in none of 6 with it.

**Test.** `testbed/bugs/copies/rewrite_between_removals_counts_as_local_write.sh`.

**Cost.** One query for each returning table.
