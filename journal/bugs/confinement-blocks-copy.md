# Confinement on the publisher blocked valid copies

**Found by:** An independent test of the confinement, by a model: `admission/event_trigger_blocks_confined_copy`,
`admission/owner_grant_does_not_unblock_copy`, `admission/partitions_of_two_owners_block_copy`.

**Symptom:** An event trigger rejected the temporary view, the printed `GRANT` did not suffice, and a partition with another owner could not
parse its index.

**Cause:** The first version ignored event triggers that its role cannot disable, named one of three grants, and planned as `pg_checkpoint`
for any two owners.

**Fix:** The refusal lists every missing grant, and concerns only a table with such code. A leaf's ancestors do not count, and of several
owners the least privileged or that of the table is used.

**Test:** `TestOwnerCodeRunsAsOwner`, and the scripts.

**Cost:** None.
