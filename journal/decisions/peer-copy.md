# Rebuilding a relay from a peer

## Problem

A relay with an empty, old or damaged disk needs a decoder checkpoint and a log that agree. A crash
during the copy must not leave a new checkpoint beside an old log, which would omit changes.

## Options

1. Fetch only the missing segments. Relays have the same entries, but their block boundaries depend
   on when each one synced, and their heartbeats differ. Segments of two relays cannot be mixed.
2. Stream the missing entries and append them. That saves bytes for an old disk, but needs a second
   path for an empty or damaged one.
3. Copy all files into a separate directory, verify them, and commit with one rename.

The third was chosen: one path handles every case. Its costs are that an interrupted copy starts
again, and that the source deletes no segment meanwhile. A transfer that stalls for a minute fails,
which releases the source.

The old log stays until the commit, since it may be the last copy of a range. With `max_log_size` at
80% of the volume both may not fit. The old log is then deleted first, but only if the peer's floor
is at or below every slot's `restart_lsn`.

The tests simulate a power loss before every filesystem operation of the copy, and fail each
operation in turn. The transfer rate was not measured.
`FuzzFetch` ran for ten minutes (1,510,000 responses) without a failure.
