# One damaged block deleted intact log

**Found by:** An independent test of durability, by a model: `durability/damaged_relay_deletes_log_while_peer_restarts`,
`durability/damaged_row_file_loses_other_slot`.

**Symptom:** A slot that did not need the block was lost, or the backlog was left with one copy.

**Cause:** Without a streaming peer, `repairLog` deleted everything up to the damage.

**Fix:** The log stays until a peer can replace it. Only a stream that reads the damage fails.

**Test:** The scripts.

**Cost:** The loss of a stopped subscriber shows only when it connects.
