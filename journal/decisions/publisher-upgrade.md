# The publisher's major upgrade

## Problem

`pg_upgrade` gives the publisher a new system identifier, restarts at timeline 1 and drops the physical slots. Up to 0.4.0 the remedy was to empty
every relay and copy all 14 subscribers.

Earlier experiments from 15 and 17 to 18 had found what `pg_upgrade` keeps (the OIDs of tables, indexes, types and labels, file nodes, attnums, LSNs after a gap, XIDs)
and what it changes (the OIDs of schemas, constraints, defaults and functions, and the text of node trees). They also found that `template0`'s `datfrozenxid` is the old
cluster's next XID, that a late `COMMIT PREPARED` leaves that XID unchanged, and that the new WAL starts with a record whose previous LSN is zero.
`testbed/majorupgradetest` repeats each of these with the real commands.

## Design

**The upgrade is a timeline switch in the same change log.** A record on the new cluster maps its identifier and timelines to those of positions
(`pg.Renumbering`), and `ReadHostStatus` applies it. Subscribers, slots, commands and peers therefore need no change, and a subscriber that is hours behind reads on.
`finish` also raises the publisher's epoch. Without that, a promoted standby of the old cluster would have the same timeline number as the new cluster.

**The claim selects the relay.** A relay whose data ends at the shutdown bootstraps under a new bootstrap ID, but keeps the slots. The other relays copy it, and another one takes over
if it dies. The commands send no request to a relay; they write two comments on the publisher and read `status`.

**The joining entries are part of the decoder's first checkpoint.** The log's tail is served before it is synced. If the entries were appended first, a crash before the
checkpoint would be followed by a second bootstrap, with a later snapshot, whose entries the log would drop as repetitions. Rows written between the two snapshots would be lost.

**Two entries instead of one.** The first replaces the state without any effect; it is the old state with the new OIDs and trees. The second is ordinary DDL with whatever
really differs. So the filter has one new rule, and changes before `finish` need no refusal: added, dropped and altered tables take the existing paths.

| Proof | Evidence | Otherwise |
|---|---|---|
| This is the prepared database | The comment has the incarnation that the relay has stored | Refused |
| The old cluster ran nothing after the decoded shutdown | `datfrozenxid` of `template0` equals the shutdown's next XID, and nothing was prepared | Refused |
| A table is unchanged | No heap change and no file creation for it between the first record and the bootstrap | That table is copied |
| A filter, bound, constraint or expression is unchanged | The `xmin` of its catalog row precedes the first record's next XID | Compared as in ordinary DDL |

## Options that were dropped

- **`pg_resetwal -l` to continue the timeline**, instead of an offset. No stock tool sets the system identifier, and it would destroy the first WAL.
- **Storing the filters' SQL text at `prepare`**, as first planned. The text is stale if a filter changes before the shutdown, and can differ between versions. The row's `xmin` is exact.
- **"The new WAL has touched `pg_constraint`"** as the evidence. Any temporary table or `ALTER EXTENSION UPDATE` would have made every CHECK with a user's function look replaced.
- **Mapping schema OIDs in the first entry.** It is ambiguous for renamed and empty schemas, and needless: the second entry changes them without any effect on a slice.
- **Proving the old cluster's end by an online checkpoint**, so that the shutdown need not be decoded. The relays' own writes to `pgfanout.slots`, and `ANALYZE`, consume XIDs after it.
- **A blocking `prepare`** that waits for the shutdown. A script cannot run it, so `confirm` is a third step. It is the last moment at which a failure is harmless with `--link`.
- **Releasing withheld WAL when the primary answers 57P03.** A crash gives the same code. Only the walsender's `CommandComplete` proves a clean shutdown.
  The relay keeps the withheld WAL in memory until then. Beyond 256 MiB and one segment it disconnects, so that the shutdown cannot hang; `confirm` then fails.

## Mistakes that the tests found

- The entries first had the XID of the announcement of definitions. A copy skips that entry as its anchor, because other relays lack it. With every table to copy, the anchor then preceded an entry
  of the slice, the relay moved the subscriber back, and the copy repeated without end. The entries now have their own XID.
- A subscriber stores a digest of each unpublished generated column, which contains function OIDs. After the upgrade, any copy of such a table stopped for a confirmation.
  An equal SQL text on both servers now overrides the record.

## Independent test

`testbed faults --upgrade-publisher` runs the upgrade under the history checker. The shutdown interrupts the load, one applier is down throughout, each command is first killed, all relays are killed
three times (once during `finish`), and the new cluster crashes before `finish`. The recorder reads the last WAL from a copy of the old cluster. `TestCampaignUpgradesPublisher` runs it from 15 with a standby.

Scripts with `pg_ctl`, `pgbench`, TLS and the manual's roles also covered `--check`, `--link`, `vacuumdb` before `finish`, `restore_command` afterwards, TOAST rows that cross a filter, copies in progress,
a standby that is stopped first or left running, a promoted old standby, and the old primary started again. They found four defects.

| Defect | Cause | Fix |
|---|---|---|
| `confirm` failed in five of five attempts with a synchronous standby under load. | The receiver has 22 buffers, and each small message occupies one. With `archive_mode`, the shutdown also pads a segment of 16 MiB. The relay took full buffers for a hang, and disconnected. | The withheld WAL is copied out of the buffers, up to a limit in bytes. |
| **Subscribers silently lacked rows** after the first relay on the new cluster had lost its disk, before a peer had copied it. | The peer bootstrapped again, and put the entry that requires the copies at the shutdown. The slots had passed that position in the first log, so no check read it. | A bootstrap first marks the slots beyond the shutdown as lost, and those of consumers that have entered the new timeline. The existing check of a position moves back a subscriber that is ahead of its slot. |
| Restoring the first segments into `pg_wal` did not help. | The walsender compares with the last removed segment in shared memory, whatever files exist. | The remedy now restarts the server first, and has a test. |
| Any automatic copy of a table with an unpublished generated column stopped for a confirmation. | Equal SQL text overrode the recorded digest only in a `resync`, or after the table had left the slice. | It does so in every copy. |

Moving the slots back to the shutdown would have kept more of them. It was not built: a consumer and a switch of publications each supply a later position that no check examines.

## What remains

- A table with an unpublished generated column still stops for the confirmation if it leaves and enters the slice after the upgrade, with `--copy-all-tables`, or at a copy if the subscriber's expression differs on purpose.
- The other relays copy the whole log, so there is one relay for that time. Independent bootstraps would not give equal entries.
- `finish` does not read the first WAL through `restore_command`.
- An unchanged pending copy is discarded, because its snapshot is of another timeline.
- A subscriber that needs a TOAST value from the publisher is `blocked` until `finish`, although it continues by itself.
