# `resync` blocked after a missed exchange of columns

**Found by.** An independent test of the operator's commands, by a model (`resync_after_column_swap_blocks`).

**Symptom.** The copy stopped because a plain table "shares its columns" with itself. After any missed rename, partitions under their own names stopped in the same way.

**Cause.** The reconstructed earlier definition had the reused name twice. Each table's rename was also a message of its own, so its siblings seemed unchanged.

**Fix.** A column that has taken another's name is new, and one message has the renames of all tables.

**Test.** "resync follows a missed exchange of a column" in `missed_ddl.txt`.

**Cost.** None.
