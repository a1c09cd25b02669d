# A relay without progress showed as streaming

**Found by:** An independent test of failovers, by a model: `failover/hung_relay_disk_shows_streaming`,
`failover/hung_relay_disk_loses_current_slot`, `failover/rebuilding_relay_shows_streaming`.

**Symptom:** With a frozen volume, `status` succeeded while nothing arrived, and a peer lost a current slot. A rebuilding relay's
subscriptions were `streaming`.

**Cause:** Only returned errors changed the state, and file writes held the control connection.

**Fix:** After 7 s without decoded WAL while some is pending, or in one write, the relay is `stalled` and sends its appliers to a peer.
Slots are written without waiting for the disk. Any relay state but `streaming` disconnects its subscriptions.

**Test:** The scripts, which freeze a filesystem.

**Cost:** None.
