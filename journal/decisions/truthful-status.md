# What `wait` and `status` may claim

## Problem

`wait` compared one number, the applied LSN, and exited with 0 while rows were missing: with a copy outstanding
in a state other than `copying`, directly after `resync`, and when the LSN came from a replaced publisher or a
former primary. `status` showed `streaming` while a synchronous standby was absent or every session failed.

## "Has applied"

`checkApplied` has four conditions: the publisher's incarnation, the confirmed LSN, no outstanding copy, and a
fresh report. The last one had these options, of which only the fourth was built:

| Option | Verdict |
|---|---|
| The report arrived after the wait began | Insufficient. An idle applier has not noticed that `resync` ended its connections. |
| `wait` reads the subscriber | Exact, but `wait` would need every subscriber's credentials. |
| The report carries the age of the last check | Its time in transit is unknown, so the age can be too low. |
| The applier echoes the relay's clock from before its last query on a fenced connection | Sound without synchronized clocks. It costs one or two report intervals of 200 ms, once for each command. |

## Stalls

The session's own connections cannot report a stall, since each can be part of it: with an absent synchronous
standby, recovery and the monitor's flush both block. A further connection, opened after 4 s without a new
confirmed position, reads their wait events.

A table that is created again on the subscriber was first checked only at its first use in a session. A test
that dropped and created it in one command failed: prepared statements name their table, so the running session
wrote to the new one. Comparing names in memory fixed that, but missed a table without further changes, `TRUNCATE`
and partitions. The subscriber now stores the file of each leaf, and a report is fresh only after those were compared.
A new file alone proves nothing, since `VACUUM FULL` makes one too; `reltuples` tells them apart. Recognizing a rewrite by
the age of its rows gave false reports in 8 random rounds, which rewrote emptied tables; the versions of the columns do it now.
An automatic copy was rejected: a nightly job that drops a partition on the subscriber first would copy the whole root.

## Poolers

No query returns the size of a pool, and probing it would take connections from other clients. An applier that
sees a backend PID other than that of its connection starts with 8 writers, and halves the number when a login
succeeds but its first query times out.

## Migrations

A subscriber database can serve appliers of two releases, and a prepared transaction locks `markers` and
`positions` until a verdict that only the upgraded applier delivers. Migrations therefore only add. Stored files
alone could not test that, and a checkout can lack the history, so the source of release 0.1.0 (372 kB) is test data.
