# The rewrite of a returning table counts as a local write (open)

**Found by** an independent test of canceled copies, by a model (`removal/rewrite_between_removals_counts_as_local_write`). Release 0.3.0 passes it.

**Symptom.** The copy stops for rows that only the applier has written. The printed `resync --table` resumes it.

**Cause.** By the log, the applier converts the column while the table awaits its copy. By reading, `renewRetirements` then misses the new row versions, because
`pgfanout.has_later_rows` examines no XID above its snapshot. That is unconfirmed, and no fix was built.

**Cost.** Nothing has changed.
