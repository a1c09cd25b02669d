# `repair --table` succeeded where the correct rows are unknown

**Found by.** An independent review of changed tests, by a model.

**Symptom.** For a table whose publications omit an action, `verify --table` reported a changed row. `repair --table` then exited with 0 and left it. Release 0.3.0 exited with 1.

**Cause.** Since such tables are compared, a difference that an unpublished change can explain counts as none. Only `verify` made an exception for `--table`, and the
scenario that expected the failure was changed with the code.

**Fix.** With `--table`, `repair` counts those rows as undecided, names `resync --table`, and exits with 1. Correcting them was rejected: it would delete an archive's rows.

**Test.** `repair fails where the correct rows are unknown` in `testbed/compat/testdata/skipped_tables.txt`, and the restored step of `commands.txt`.

**Cost.** None.
