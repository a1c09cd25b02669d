# Continuing from the WAL archive

## Problem

Relays that were down for longer than `max_slot_wal_keep_size` allows discarded their data and lost all slots within 3 s of their start,
although the publisher's archive had every segment. So did a relay that started before its volume was mounted.

An earlier prototype restored one segment whenever streaming failed with 58P01. That worked across an invalidated slot, a promotion and DDL.
But a clone of the publisher archives under the same system identifier, timeline and names. Its segments passed every check of the WAL reader, and delivered 200 wrong rows
while `wait` succeeded. `internal/relay/archive_test.go` repeats all of these experiments.

## What WAL can prove

A record has a checksum and the LSN of its predecessor, but no checksum of its predecessor. Where a record spans two segments, its checksum ties them together.
After `pg_switch_wal` or `archive_timeout`, or if a record ends exactly at the boundary, only the LSN ties them. Two servers that run the same statements with other
values produce equal LSNs, as the test's clone does. With default settings, the publisher keeps nothing else about a removed segment: `pg_xact` has equal outcomes
for both servers, and the rows may have changed since.

| Option | Result |
|---|---|
| Decode each segment as it arrives (the prototype) | It delivers a clone's rows. A broken chain shows only afterwards. |
| Refuse a segment with a restart record, without reading ahead | It misses a clone whose first segment is absent after one coincidence of LSNs, even if the next segment would expose it. |
| Require `track_commit_timestamp`, or else a confirmation | It is a proof. But the setting is off by default and cannot be enabled for the past, so the ordinary outage would always need an operator, who knows no more than the relay. |
| `trust_archive = true` | It would stay in the file, and accept the next clone. |
| **Read ahead, and release only verified WAL** | Chosen. |

With commit timestamps, the last commit of each segment is compared with `pg_xact_commit_timestamp`. One server wrote the whole file, so equality proves the file up to that commit,
and decoding follows one segment behind the scan. A commit with a replication origin stores the origin's time, and is no evidence.

Without timestamps, nothing is released until the chain has reached the publisher's own WAL, and no restart or switch record may lie in between. Every history of a clone starts with a shutdown checkpoint or an
end-of-recovery record. A changed incarnation of the primary counts as a restart, because the archive continues the data of a restored publisher without such a record.
`trusted_archive_lsn` accepts the restarts and switches up to one LSN, so it expires by itself. It never overrides a broken chain or a different timestamp.

The price is that all but four segments of such a gap are restored twice. A digest ties the second copy to the first.

**What remains.** Without timestamps, an archive that mixes both servers' segments passes if it lacks the clone's first segment, and at both the change to the clone and the change back
the last records of both servers start at one LSN and end exactly with a full segment. No reader of the WAL can tell that from the true history. With timestamps the same holds only for segments without a commit. `check` and the runbook therefore ask for the setting.

With the guards disabled, the four clones of the test delivered 2 to 5 wrong rows each.

The comparison of fingerprints reads through the same scan. A clone's segment at the relay's own position would otherwise look like a restore of the publisher, and erase data.

## Giving up slots

A new bootstrap now requires that no slot retains log. Until then `status` shows `lost` without storing it, as for a former primary, and a `resync` with the operator's credential stores it for all slots.
No new state is needed: the stored losses are the authorization, for whichever relay sees them. While a `restore_command` fails, the state is a stall and `resync` resets only its own slot,
because an outage of an object store must not turn the repair of one subscriber into a copy of all.

A test found that `status` hid the cause if a killed relay's log ended before the subscriber's position. That refusal now includes the relay's state.

## Testing the command beforehand

`check` can run `restore_command` only for a relay on its own machine, which excludes most production relays. Each relay therefore restores the last archived segment every five minutes, and reports a failure in its status and a metric.

## Independent test

A model that had not written the code ran these tests, under freight load with 5% prepared transactions and open ones.

| Test | Result |
|---|---|
| `cp`, two relays, timestamps, a gap of 2 GiB with `ADD COLUMN`, `VACUUM FULL`, a promotion and a transaction in doubt across it; a missing and then a truncated segment; nine kills of relays | Each stall named its cause. The subscribers converged without a copy. |
| pgBackRest as `archive_command` and `restore_command`, one relay, no timestamps, the same events in 2.3 GiB, nine kills | The relay asked for `trusted_archive_lsn`, and then converged. Each kill restarted the scan. |
| No archive, TLS: `resync` with a subscription's credential, and then with the operator's | The first reset only its own slot. The second started the new log, and both appliers continued without a restart. |
| Prometheus with the shipped rules and shorter durations: a gap, a confirmation, no `restore_command` | The alerts fired and ended. The state did not alternate in about 130 samples of each. |

**Switch records were accepted as links of the chain.** The first version treated equal ends of two servers' segments as a coincidence. With `archive_timeout` and one periodic `INSERT`, about three in four segments
of both the publisher and a clone ended at the same offset. If `archive_command` overwrites, the server that archives later wins each name, so the archive holds runs of both.
In 12 such trials no wrong row arrived: the clone had either lost every name, or overwritten the relay's own position, where the relay's writes to `pgfanout.slots` had shifted the records.
But a clone that first leads and later lags overwrites neither its first segment nor that position, and the test `no start` then delivered 2 wrong rows.

| Option | Result |
|---|---|
| Keep the limit in the manual | It permits wrong rows under a successful `wait`. |
| Require consecutive XIDs across a switch | Not built. The same periodic job gives both servers the same XIDs. |
| Accept a switch late in a segment | Not built. The threshold would be a guess. |
| **Treat a switch as a restart, if a commit of the unverified WAL has no timestamp** | Chosen. |

The price: without `track_commit_timestamp`, an outage that includes a base backup or `archive_timeout` needs `trusted_archive_lsn`. A busy publisher's other outages, and all outages with the setting, need no operator.
