# wait compared LSNs of different servers

**Found by:** Independent tests of histories and failovers, by a model: `history/wait_reads_lsn_of_former_publisher`,
`known/wait_lsn_accepts_dead_primary`, `core/silent_host_disables_primary_check_of_wait`.

**Symptom:** `wait` exited with 0 while the subscriber lacked a commit of the current primary.

**Cause:** It read the LSN and the server's identity on different connections. The second timed out whenever a host was silent, and the
relay's last primary then counted, however old that observation was.

**Fix:** Both come from one connection, and the LSN is read again from each new primary. A timeline below that of any relay is refused.
Without a connection, the relay must have seen its primary since the wait began, or have seen it down and all other hosts as standbys.

**Test:** `TestWaitRequiresCurrentPrimary`, and the scripts.

**Cost:** Availability: wait --lsn fails while the primary is down and a listed standby is unreachable.

**Rejected or open:** If the former primary runs and neither the command nor any relay reaches its successor, nothing can tell.
