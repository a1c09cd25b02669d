# `check` accepted privileges on columns, with which no copy works

**Found by:** An independent test of clients, by a model: `column_privileges_block_copy`.

**Symptom:** `check` exited with 0, and the first copy was `blocked` with "permission denied".

**Cause:** `check` planned the query of the published columns. A copy also locks the table and reads `ctid`, which need `SELECT` on the table.

**Fix:** `check` takes the same lock, and prints the grant.

**Test:** `TestColumnPrivilegesDoNotSufficeForACopy`.

**Cost:** None.
