# Staging a tsquery as text changed it

**Found by** an independent test of the latest fixes, by a model, before a release.

**Symptom.** A copy turned `a & (b & c)` into `a & b & c`, and a later UPDATE under `REPLICA IDENTITY FULL` was a false conflict.

**Cause.** An unmapped staging table had been given a `text` column for it, on the wrong guess that this preserves the relay's text. Storing a
`tsquery` as text passes it through the output function.

**Fix.** It is staged as `tsquery` again.

**Test.** The scenario "unmapped staging table keeps the parentheses of a tsquery".

**Cost.** None.
