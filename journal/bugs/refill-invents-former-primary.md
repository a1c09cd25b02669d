# A refilled relay refused a primary that had moved

**Found by:** An independent test of failovers, by a model: `failover/refilled_relay_refuses_moved_primary`.

**Symptom:** After a move to another host and back, `status` showed a streaming subscription as lost.

**Cause:** `Clear` took any other incarnation for one that had erased WAL.

**Fix:** It does so only after a comparison has shown that, or for another bootstrap.

**Test:** The scripts, which need several processes to fail.

**Cost:** None.
