# A new key blocked a resumed copy

**Found by** an independent test of copies, by a model (`copies/key_change_blocks_resumed_copy`).

**Symptom.** A copy resumed twice, and the table got a wider primary key in between. The subscription stayed `blocked`, with repair
SQL for an internal table.

**Cause.** The table for the changed keys was created only if it did not exist, so it had the columns of the earlier key.

**Fix.** Each refresh creates it again.

**Test.** The script, which needs two kills at exact steps of a copy.

**Cost.** One `DROP TABLE` for each refresh.
