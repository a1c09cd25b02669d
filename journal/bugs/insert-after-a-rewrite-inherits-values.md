# An insert after a rewrite inherited subscriber-only values

**Found by.** An independent test of schema changes, by a model (`schema/insert_after_rewrite_inherits_local_values`).

**Symptom.** A transaction deleted a row, rewrote the table and inserted the same key. The new row had the subscriber-only values of the old one.

**Cause.** Nothing marked the end of the rewrite's rows.

**Fix.** The stream marks it, and the applier ends the pairing there.

**Test.** The scenario "insert after a rewrite is a new row".

**Cost.** None.
