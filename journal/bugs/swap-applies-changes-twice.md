# A failed swap applied a keyless table's changes twice

**Found by** an independent test of copies, by a model (`copies/swap_retry_applies_changes_twice`, `copies/kill_before_swap_applies_changes_twice`).

**Symptom.** A table without a key was written during its copy. Each swap timeout, or a kill during the swap, repeated those
changes: one INSERT arrived three times, and one DELETE removed three equal rows. The state was `streaming`.

**Cause.** A swap needs committed staging tables, so the Copy entry commits its changes to them first. Their records kept the
earlier snapshot, and the next Copy entry therefore had the same changes.

**Fix.** The same commit sets `snapshot_id = 0` for each changed table without a key, so no later session reuses it. A changed
table with a key is refreshed before another Copy entry. Invalidation alone would read the table again for each of ten swap
timeouts, so such a copy tries the swap once, and then inserts the rows.

**Test.** `TestFailedSwapAppliesChangesOfKeylessTableOnce`.

**Cost.** With a slow reader, that insertion pauses the stream sooner. A crash between the two commits restarts the table's copy.

An independent test of the fix, by a model, upgraded during such a swap. A migration now invalidates the staging tables of earlier releases.

**Scripts** of the later independent tests, by models: `staging/upgrade_installs_changed_staging_table`.
