# Fixed cases by release

The [changelog](../../CHANGELOG.md) has each release's upgrade steps, changed behavior and checks for damaged data. This file has the cases themselves, as they were recorded.

## 0.5.0

- Code of a table's owner could replace a prepared statement of the applier and then raise an error that the applier ignores, as in a check of that table's rows. That statement then ran as the applier's role.
- The manual's [minimal role](../../docs/configuration.md#roles) on a subscriber follows schema changes, and `check` prints the grants that a role lacks for them. `verify` no longer recommends `--lsn`, which it lacks.
- A bulk load of an unpublished table delayed all subscribers by seconds. A relay now converts such rows only if they are needed, and converts the others on several cores.
- Small commits waited for the whole of a large prepared transaction, and of all but one of several concurrent ones. An applier now writes up to 8
  [large transactions](../../docs/scale.md#open-transactions-and-large-transactions) while they are open, and receives their rows only once.
- An inheritance parent that enters a publication after its children, or returns to one, gets the children that it has on the publisher.
- If a leaf replaces its root in a publication and is a separate table on the subscriber, the retired root gets that leaf's last changes too. It silently lacked them.
  A root with an inheritance child in the slice keeps its rows in doubt, and a root with both attached and separate leaves stops the subscription instead of losing them.
- The records of columns and enum labels [survive a dump and restore](../../docs/schema-changes.md#renames-that-the-stream-does-not-deliver) of the subscriber. A view could read another column afterwards, and retired columns counted as the subscriber's own.
- A `resync` that skips a rename follows it or stops, also under `schema_changes = "none"` and from a restored publisher. So does the rename of a label to one of the subscriber's own. A view or function could keep the former column or label.
- A view could read another column if an adopted subscriber had exchanged two column names before the publisher did, or if a column was renamed between the publication of a root and that of its leaves. The subscription now stops there.
- A `resync` no longer overwrites a subscriber-only column after a restore of the publisher, a switch between a root and its leaves, or a replacement of the key column.
- The applier follows an exchange of two column names after a root has left the slice and before its leaves enter it, and conversely. A view read the other column.
  Under `schema_changes = "none"`, in a `resync`, and after a drop or detachment in the tree, the subscription [stops instead](../../docs/schema-changes.md#renames-that-the-stream-does-not-deliver) if an object reads such a column.
- A table that is attached below a published root gets the column renames of the same transaction.
- A compressed chunk of [TimescaleDB](../../docs/compatibility.md#timescaledb) was copied as empty while `verify` passed. It is now refused.
  Upgrade step: decompress each chunk that `check` reports, and run `resync --table` for it.
- A hypertable on the subscriber now receives all changes. A transaction that needed a new chunk never arrived, and queries omitted the rows of a first copy above 4 MiB.
  Upgrade step: run `verify`, and `resync --table` for a hypertable that differs.
- The applier stopped on a subscriber that preloads `safeupdate`.
- Many changes of a table without a key took minutes if the subscriber had an index on a column with few values.
- A first copy of 4 MiB or more stopped if the subscriber's table had an unpublished column of a type without binary input, such as `seg`.
- A copy failed if the relay's role had `SELECT` on only the published columns.
- A local `TRUNCATE` went unnoticed if a rewrite followed it, or if it followed a replicated rewrite or `repair`. So did a restore without a table's rows, and replicated DDL ended the stop for a truncated partition.
  `VACUUM (FULL, ANALYZE)` of an emptied table no longer stops the subscription.
- `VACUUM FULL` of the subscriber's database often made the subscription `blocked` for a moment.
- A snapshot on a subscriber's standby could see a part of a large copy if the standby had been disconnected, and had no slot. A copy now inserts its rows
  instead of swapping tables while an earlier transaction of the subscriber's database stays open or prepared.
- The owner of a table, partition or type could run a function as pgfanout's role, by creating an index, statistics object, domain constraint, cast or trigger while pgfanout used the table.
- A transaction that is in doubt and only inserts stays prepared from before a copy commits. Release 0.4.0 briefly showed the copied rows without its GID.
- With a publisher of PostgreSQL 15.20, 16.16, 17.12, 18.7 or later, `ALTER COLUMN TYPE ... USING` could move subscriber-only values to other rows. On such a subscriber, a first copy never swapped its tables.
  Upgrade step: run no such statement until all relays are upgraded. In a rewrite that an earlier relay has decoded,
  each column counts as converted unless it has kept an index, so a table with subscriber-only values can [stop the subscription](../../docs/schema-changes.md#rewrites).
  If an earlier applier has applied a statement that changed keys but not their type, restore the table's subscriber-only values from a backup, or compute them again.
- On PostgreSQL 19, `adopt` lost a backlog after `REFRESH SEQUENCES`, and a `DELETE` during `REPACK (CONCURRENTLY)` stopped the subscription.
- `verify` reported equal `pg_lsn` values as different if only one server was PostgreSQL 19.
- A `CHECK` constraint that becomes `NOT ENFORCED` is dropped on the subscriber. It caused a conflict.
- The applier logs the cause of each restart, and reports a restart that recurs without progress as `repeated_error`. The state stayed `streaming`.
- A promoted publisher that a `resync` has abandoned stays abandoned, also for a relay that was down. If you abandoned one before the upgrade, remove it from the publisher's `dsn`.
- `adopt` without the operator's credential also detects a reverted exchange of names, and an exchange of partitions or parents.
- An applier that has had no stream for 7 s names what it waits for, in `status` and in its log. Behind a relay with a hung disk, it showed only "the applier is connecting".
- The upgrade compares the inheritance among replicated tables with the publisher's, because 0.2.0 missed `INHERIT` and `NO INHERIT`, and later releases kept the result.
  A difference [stops the subscription once](../../docs/runbook.md#inheritance-from-an-earlier-release); `check` lists each beforehand.
- A new partition that is prepared during the upgrade from 0.1.0 no longer stops the subscription.
- `check` and `verify` also report an unlogged partition that would be published under its own name. `verify` exits with 7 while it has rows.
- `wait` and `status` exit with 7 while an [unlogged or foreign partition](../../docs/compatibility.md#unlogged-and-foreign-partitions) has rows of a slice. They reported success.
  Upgrade step: if those rows are meant to stay on the publisher, exclude them by a row filter, or pass `--lsn` to `wait`.
- A value of type `name` that grows beyond 63 bytes in the subscriber's encoding stops the subscription for every pair of encodings, and as the default of an added column. It was silently truncated.
- An UPDATE that moves a row with an unchanged TOAST value into a row filter [no longer stops the subscription](../../docs/compatibility.md#rows-that-enter-a-filter).
  For a filtered table with such values, each relay uses up to three more connections on the publisher, and its role needs `pg_read_all_data`. The change log has format 4.
- A copy deleted rows that only the subscriber had, and erased retired attributes and the values of replaced columns. A `TRUNCATE` after a restore or an upgrade emptied a partition that the subscriber had loaded. All of these now save the rows.
- A `resync`, a table's return to the publication and the conversion of a key could give a row the subscriber-only or retired values of another. A `resync` could delete the kept rows of removed partitions.
- `uninstall` kept the schema `pgfanout` in a database that had a dropped subscription.
- Between a full `resync` and the end of its copy, `check` reported that the tables must be empty.
- A subscriber's trigger that changed `array_nulls`, `DateStyle` or a similar setting could change the replicated values that followed on its connection.
- An automatic copy could start before the verdict of the prepared transaction that had stopped the subscription, and stopped it again.
- A sequence that was dropped while the applier advanced it logged an internal error.
- Followed DDL that waited behind thousands of prepared transactions and a reader could crash the subscriber's deadlock detector.

## 0.4.0

### Lost and wrong data fixed

- `adopt` lost the first rows of a table that was published while it ran; `verify` finds them. A repeated `adopt` now accepts DDL since the interruption.
- A `resync` that skipped an exchange of column names or a label's rename silently changed the meaning of the subscriber's views; check those. It now follows the exchange, and stops at a label that is in use. It also saves the rows of a table that was dropped and created again beside one that was not, and keeps the retired column of an inheritance parent.
- Under `removed_partitions = "keep"`, a `resync` deleted the kept rows of a published root; it now stops until they are detached or its repair SQL has run. It also stops before a swapped table overwrites a subscriber-only column.
- After the restore of a subscriber's dump, a replaced table or partition stops the subscription. So does a table without its rows, also after a local `DELETE`, if the applier had exited cleanly before the dump.
- `adopt` refuses a pending exchange of names that later DDL hides, or one of partitions or parents. For that it reads the backlog, so a relay must reach the publisher's current LSN within `--timeout`.
- A command could move to another host of the subscriber that was promoted to the same timeline.
- A table that left the publication while it awaited a copy lacked the commits in between. If those need the copy, the subscription now stops until `resync --table`. A transaction in doubt could also commit its rows of a retired table in that table's successor.
- A partition that was prepared between the upgrades of two relays from 0.1.0 lost its rows.
- If the publisher's crash hid a prepared transaction, and a later start restored it, its commit now causes a copy of its tables, because the publisher may have lost some of its rows. If it has DDL, all slots are lost.
- A copy could apply a skipped PREPARE, and a manual `COMMIT PREPARED` on the subscriber could survive the publisher's rollback without a conflict. If you used either, run `pgfanout verify`.
- After a publisher's failover, `skip` could discard another transaction at the same LSN; `pgfanout verify` finds its rows.
- `wait` could succeed without the rows: after a canceled wait for the subscriber's synchronous standby, on its former primary, after a restore under a running applier, and after a local `TRUNCATE` or the crash of an `UNLOGGED` table. `pgfanout verify` finds such rows.
- A subscriber's publication that omits an action no longer misses merged changes; compare its own subscribers' rows. An UPDATE that can fire no trigger, and a composite type that was just narrowed, now stop the subscription; `pgfanout verify` finds rounded values.
- The first copy of a large table made its integer identity sequences bigint with the range of integer, so they stopped following after the column was widened. Run `ALTER SEQUENCE ... NO MAXVALUE` on such a sequence.
- In a subscriber's table that calls a function of a less privileged owner, `xml` could lose a leading newline, and `tsquery` and `jsonpath` their parentheses. `pgfanout resync --table` replaces such values.
- `repair` deleted or repeated correct rows after it lost a connection, after a failover, for a table that was published beside a prepared transaction, and for a partition with its own replica identity; it also wrote pending values early. Run `verify` where you have run `repair`.
- Repair SQL could keep a rolled-back migration, or misplace the rows of a paused stream. Detached partitions, renamed enum labels and columns that a hierarchy shares could get wrong values. `verify` finds such rows.
- An unpublished generated column could keep a former expression after a copy, a rename or with `schema_changes = "none"`; compare the expressions on both servers.
- A copy of a table without a key could apply concurrent changes twice, after a slow reader or a crash during its swap, or keep a dropped partition's rows after a subscriber failover. `verify` finds such rows.
- A published table that was a partition of another on the subscriber lost its rows in a copy or `TRUNCATE`. That layout now stops, and `check` reports it: detach the table or unpublish the parent, then `resync --table` both. A copy also stops unless it installs as many rows as it staged.
- A subscription whose publication was dropped could stay `streaming` and receive nothing. It is now `blocked` after 5 s, even if no row changes.
- A prepared transaction could commit with missing or extra rows if it changed a publication, if one changed beside a table that it created or detached, or if it spanned `resync --table` or a paused copy. `verify` finds them.
- A copy could repeat rows or leave an added column NULL if a partition was loaded and attached, a column was added, or a partition's replica identity changed meanwhile. `verify` finds them.
- Rows that a subscriber keeps (no `delete` published, or `removed_partitions = "keep"`) were lost if they were inserted and removed while their table awaited a copy, or written by the transaction that removed their partition. The publisher no longer has them, so `verify` cannot find them. They now arrive, or the subscription stops with `copy_required`.
- Subscriber-only values could be lost or reach another row during the copy for a changed row filter, or after the relay had discarded key changes. A copy for a wider filter now pauses the stream when a row leaves the earlier one.
- Encodings without a direct conversion, such as WIN1252 and LATIN1, now replicate. Between two encodings, `verify` reported equal `jsonb`, `hstore` and `tsvector` values as different.
- An added column could get a former enum label, shifted fields, or NULL in a new partition. `xml` lost a leading newline; extreme intervals, long `name` elements, collated multiranges and SRIDs could change. `verify` finds all but a single lost newline. A stricter geometry modifier on the subscriber is now refused: give it the publisher's.
- A text column for a composite type is now copied when an attribute is added or dropped. `verify` finds rows with the former attributes.
- `adopt` could skip or repeat commits: with a wrong `--lsn`, for a second subscription of the same name, with other publications than the relay's, after a dropped partition, or for a backup's or a restored dump's prepared transaction.
- `--create-tables` created a second table for one whose rename was in the backlog; look for stale tables with views or local columns.
- The test workload's coordinator could split a payment. It creates `coordinator_runs` on the ledger, and its recovery needs both databases.
- A subscriber could skip commits, or keep erased ones, after a restore or asynchronous failover of the publisher beside a lagging relay, or after its own restore or failover to before a rewind or a `drop`. After any such event, run `verify`.
- `wait` could succeed against a former primary or a re-created database. `wait --lsn` now fails while neither it nor a relay can rule out a promotion of a listed host; remove hosts that are permanently gone from `dsn`.
- A PostgreSQL 17 or 18 subscriber that crashed during a checkpoint could commit a prepared transaction without its rows; `verify` finds them. Such a transaction is now prepared again, and `drop` leaves its commit to the applier.
- `TRUNCATE`, a rewrite, a removed default partition and an automatic copy deleted the rows of a partition that only the subscriber has. They now stop unless the subscription has written that partition's first row. A partition that you loaded after attaching it, and before the upgrade, is recognized only beside the publisher's partitions and outside their bounds: otherwise detach it, and attach a copy of it.
- A local `TRUNCATE` went unnoticed if new rows and `ANALYZE` followed at once. `verify` finds the missing rows.
- A stalled relay no longer suppresses the alerts for slots, and an applier that restarts during a copy reports its lag.
- A partition that returned to a publication without its parent was detached from the subscriber's parent. A root of several levels lacked the rows of nested partitions that were published in its place. `verify --schema` finds both.
- After a publication had listed some partitions instead of their root, a copy deleted the rows that the subscriber had written to the others. It now stops. A partition that enters the slice after its root has left no longer stops without such rows.
- With `schema_changes = "none"`, the repair SQL that detaches a removed partition also drops its inherited foreign keys. A conflict in the range of a removed partition now has repair SQL.
- An automatic copy deleted the rows that you had added to your own partition after its first replicated row. Outside the publisher's explicit bounds and without a row filter, it now stops unless the publisher has deleted them. Without a key in the root, any row there that changes during the copy stops it.
- Turning on `publish_via_partition_root` above partitions that you have created no longer stops if the root has a key, and the copy deletes only rows that the publisher has deleted. Turning it on again for an intermediate parent below a former root lost subscriber-only values.
- An inheritance child that was created in a backlog of 0.2.0 lacked its parent. `verify --schema` prints the SQL that adds it.
- Without `delete`, a removed partition that had partitions of its own was detached; attach it again. With `removed_partitions = "keep"` and `schema_changes = "all"`, a partition that was detached and then dropped lost its rows.
- These no longer stop a subscription: a child that does not publish an inherited `NOT NULL` column, a dropped inheritance parent, a row in the range of a dropped partition that had its own constraints, and `resync` of partitions after a type change.
- `verify` succeeded although a parent lacked a partition, or still had one after a skipped `DETACH PARTITION`. It now exits with 7.
- `repair` left the subscription blocked at a table that was created again or restored on the subscriber.
- These no longer stop a subscription: `resync` of loaded partitions that are published under their own names, turning off `publish_via_partition_root` after a partition was dropped, and renaming a column that an inheritance child does not publish.
- After a canceled `DETACH PARTITION CONCURRENTLY`, the subscriber's root or parent kept the partition's rows and received its writes until `FINALIZE`. Finalize any detach that is pending at the upgrade.
- A new table whose updates are unpublished received a row that was inserted and updated before its copy with the updated values. No command finds such rows. A table without a replica identity now stops instead.
- A subscriber that keeps removed partitions lost the rows that a transaction inserted into a partition which it both added and removed. It now stops.
- A row that a prepared UPDATE had moved out of a row filter lost its subscriber-only values if the filter was widened before the verdict.
- Following a sequence could undo a concurrent `nextval` on the subscriber, which then returned a value twice.
- A transaction whose PREPARE the publisher had hidden at a relay's first start committed without its rows. It now loses the slots.
- A prepared transaction commits with its rows after a subscriber's crash and failover, and keeps the tables and `publish` actions of its PREPARE when it is prepared again.
- A busy pooler in transaction mode could be accepted, and its other clients then ran without foreign keys and triggers. If a `dsn` ever named one, restart it, and check the application's foreign keys.
- A reader on a subscriber's standby that was disconnected, or replays archived WAL, could see a part of a copy. With `archive_mode`, `wal_keep_size` or a physical slot, a copy now inserts its rows instead of swapping tables, which is slower.
- `wait` could succeed on the report of an applier of the subscriber's former database. It now also reads the position in the database of the file's `dsn`, if it can.
- An unpublished intermediate parent stays attached when the publisher changes its bound. If a sibling or a row needs the new bound, the subscription stops and names it.
- The upgrade adds the parent of an inheritance child that 0.2.0 has created, or stops with that SQL if the role may not. A `resync` that precedes the first start of the new applier stops at an enum with another order than the publisher's, until the label is renamed or the order confirmed.
- An inheritance child that kept a generated column lost its expression. After `adopt` or a restore, a renamed column could overwrite a subscriber-only one, or change a view.
- A transaction that was prepared during a `pg_backup_start` backup of a PostgreSQL 17 or 18 subscriber could commit without its rows. Without `pg_read_binary_file`, a repeated crash or a restart through standby mode therefore prepares all transactions again.
- A pending copy no longer overwrites a subscriber-only column whose name a renamed column takes. A table that leaves the publication before the copy that a renamed column or label needs stops the subscription until `resync --table`.
- A transaction that is prepared while a leaf replaces its root in a publication keeps its rows in the other partitions.
- After `adopt` or a restore, and before a table's first row change, a replaced table or column went unnoticed, a table swap deleted the retired rows, and `resync` could overwrite a subscriber-only column.
- Renaming a column to a name that the subscriber already has now stops, with repair SQL, if a view would keep the former one.
- A table that is truncated or dropped on the subscriber after `adopt` or a restore, before the applier starts, now blocks the subscription.
- A `TRUNCATE` during a copy stops at a partition that the subscriber has loaded, also if the root has subscriber-only columns.
- A transaction that 0.2.0 has prepared without its new inheritance child or removed partition is rolled back at its commit, and applied as an ordinary one. A `resync` of a restored subscriber stops at a skipped column rename if a view may read the former column.
- `resync` keeps the data of a retired table or column whose name the publisher has used again.
- `adopt` refuses a subscriber that may already have a pending rename whose former name is in use again, as in an exchange; the applier used to repeat it. It needs the operator's credential if the publisher has renamed a table or column since the position and the subscriber has altered that table.
- After a second dump and restore of a subscriber, a rename or drop could reach the wrong column. Compare the columns of such a subscriber.

### Privileges and secrets fixed

- A rejected value can no longer appear as repair SQL. A published column that only a partition of the subscriber generates is refused; `pgfanout verify` finds its values.
- pgfanout's SQL resolves names only in `pg_catalog`, and a subscriber's table is confined by its ownership; before, its owner could run code as the applier's role. Partitions that the applier attaches get their parent's owner. One that an earlier release created below another role's parent with functions stops the subscription once: run its repair SQL.
- A table attached below a published root, or a new subpartition, lacked its ancestors' row security. Check `relrowsecurity` of existing partitions.
- A mistyped `dsn` could put its password into logs; search them, and change it. An `@` in a URL's database name must be percent-encoded.
- The script of `verify --schema` omitted row security and the owners and privileges of functions; run it again, and check the owners of the functions that it created. `promote` refuses missing row security.
- A copy could run a table owner's functions as the relay's role, and a paused relay could block DDL on the publisher. Upgrade step if that role is no superuser: run `check`, and the grants that it prints. Reading a table of an ordinary owner takes the publisher nearly twice as long.
- The DELETE that replaces the `TRUNCATE` of a referenced table, and its check of the referencing tables, call an owner's functions as that owner.
- The status and the log no longer quote a value that the subscriber rejects with a syntax error, such as a `tsquery`.
- Only the operator's credential lets `resync` return the relays to a former primary.
- `ADD COLUMN` and type conversions no longer run a less privileged role's domain constraints as the applier's role.

### Lost slots, stalls and false states fixed

- `resync` lost the slot while the publisher's synchronous standby was absent. It now refuses first, also before it returns to a former primary. Commands that write a subscriber refuse after 10 s without its synchronous standby, instead of waiting silently.
- A relay drops its physical slot on a standby that is removed from the publisher's `dsn`. A transaction can be prepared again while its publication is briefly renamed. `verify` detects damage in its temporary files.
- Another client's prepared transaction no longer stops an applier if the publisher's encoding lacks a character of its GID.
- `VACUUM FULL` on a subscriber no longer deadlocks with a prepared transaction that changes rows.
- An applier also exits with 4 if a later one writes another database for its subscription. Slow transactions and links, a pool of 6, a full lock table and prepared DDL of 0.2.0 no longer stall an applier permanently.
- A dump of a subscriber on which replicated tables had been dropped could fail to restore. The applier now deletes their records; let it run after the last drop.
- These no longer stop a subscription: a constraint that one transaction drops and restores (if the subscriber can restore it unchanged), a key conversion after a cleanup, an index that is dropped before its concurrent build, and a long default in a republished table. A concurrent build is retried after a full disk.
- Splitting a default partition in one transaction, `ADD ATTRIBUTE` beside writers, `DROP ATTRIBUTE` (with [exceptions](../../docs/schema-changes.md)), degenerate geometries, binary `tsvector` input and a prepared transaction that the publisher lost in a crash no longer stop a subscription.
- Large defaults of unpublished tables, logical messages, expanding JSON numbers and deeply nested composites no longer exhaust a process. The last two now stop their own subscriptions; `resync --table` copies such JSON.
- Slots are no longer lost to `DROP INDEX CONCURRENTLY` just after a failover, to an erased verdict outside the slice, or to a failover or a switch of relays just after an upgrade from 0.2.0 or earlier.
- A relay's first start deleted an existing subdirectory `log`, `decoder`, `incoming` or `staged` of `data_directory`, and a second configuration for one database lost all slots. Both are refused.
- Slots are no longer lost by a standby's default `max_slot_wal_keep_size`, a second synchronous failover, two promotions in one segment, a hung relay disk, an outdated applier, or a crash of the publisher between distant checkpoints. For the last, leave one of `max_replication_slots` free on each host.
- A relay that decodes nothing for 7 s while WAL is pending is `stalled`. `lag_seconds` includes the relay's lag, `remaining_log_bytes` is exact, and a slot that a failover erased is `lost`.
- An old prepared transaction no longer loses the slot of a current two-phase subscriber, unless that needs the PREPARE again, or a copy, before the verdict. Reload `alerts.yml`: it has a rule for the publisher's oldest one, and its lag rule covers copies.
- A relay refills after an unreadable sector and from a peer with a larger log. A confirmed bulk load frees its space without a further commit. A damaged block no longer loses the slots that do not read it.
- The physical slot of a dropped publisher database retained WAL without end. The relay of that name, or `uninstall`, now drops it.
- With `two_phase = false`, an old prepared transaction no longer counts toward `max_slot_lag`, and toward `max_log_size` only if it has rows of the slice.
- `check` fails unless `max_replication_slots` has one free slot beside those of the relays, and if a host of `publisher.dsn` is another publisher. It no longer reports tables that the backlog will create.
- A damaged block that every slot has passed no longer loses the slots of a sole relay, if it had no schema change or table descriptor and this release wrote its segment.
- After a failover or a restore, a relay that cannot compare its change log with the WAL rebuilds it instead of trusting it.
- A relay uses a changed configuration file once that has stayed the same for a second, so it ignores one that is being written.
- An applier that connects to an empty database, as with a mistyped `dbname`, no longer loses the slot of the intact subscriber.
- A subscriber continues after the restore of a dump that was taken while a transaction was prepared, and after the restore of a promoted host.
- These no longer stop a subscription: a replaced CHECK, exclusion or `NULLS NOT DISTINCT` constraint, `DROP NOT NULL` of a generated column, a narrower type for a table that its transaction has emptied, and `resync` after columns were exchanged.
- `check` requires the `SELECT` on each table that its copy needs; privileges on the columns do not suffice.
- Relays and appliers no longer accumulate waiting backends on a server whose catalog is locked.
- The script of `verify --schema` gives a domain's constraint the publisher's name. Rename those that an earlier script added, or their removal will not follow.
- A transaction that drops an inheritance child and another table no longer crashes the applier.
- Two prepared transactions can use a schema or a type that the subscriber lacks, and a composite type gets the attributes that were added while no published column used it.
- A relay whose own log fills its volume between two checkpoints continues once subscribers have confirmed it.
- A copy beside the stream no longer hangs as `copying` if one of its connections goes silent, and a slow link no longer restarts it. A silent connection to the subscriber is replaced after 10 s; without progress in between, that timeout grows fourfold, up to 640 s. A short pause of a relay no longer suspends the sequences for up to a minute.
- On Linux, a cut connection to the publisher delays a copy by about 15 s instead of until TCP gives up. A relay follows a primary with a round trip of 400 ms. An applier keeps its connections when a busy subscriber refuses further ones.
- An applier leaves a relay that reaches neither the publisher's primary nor a peer, about 6 s after another is ahead of it; it lost its slot there. It accepts a subscriber's primary whose recorded successor has been rebuilt as its standby.
- `status` and the log name a backend of an earlier session that has not exited after 5 s. UPDATE and DELETE work if the subscriber's key omits a `box[]` column of the publisher's.
- An applier whose `dsn` lists a standby works with a round trip of 400 ms to its relay. A column that a child inherits from two parents is renamed in both.
- `status` no longer shows `streaming` from a former primary whose successor another relay has seen, or "connecting" for an applier that was killed or paused.
- A view that repair SQL has dropped for a rolled-back change returns without a restart of the applier.
- `wait` does not succeed while the subscription's relay is starting, so DDL that follows it is not in the backlog of an upgrade.
- A partition that is attached and then renamed, or attached twice, in one backlog gets its keys. A partitioned table that is created again with another type of its partition key is retired instead of stopping the subscription.
- `verify --schema` finds a called function in a role's `search_path` beside an overload in `public`.
- These no longer stop a subscription: dropping a parent's column that an inheritance child keeps, or using its name again; on PostgreSQL 18, converting or dropping a `NOT NULL` column above children that the applier created; the commit of a partition that was in doubt during the upgrade from 0.1.0.
- An applier no longer logs `lost` during `resync`. `verify --schema` and `promote` find an overload that a function reaches through the default `search_path`.
- A relay that cannot create or advance its physical slot for 7 s is `stalled` with the cause, and still serves its appliers. A copy restarts at a publisher's failover even if the former primary sends no TCP reset.
- Switching `publish_via_partition_root` repeatedly in a backlog no longer stops at a nested partition.
- Fields of a composite type can exchange their names, and a type with other fields than the publisher's has repair SQL.
- Behind a pool of 6, an applier continues with one writer under two-phase load. A partition that awaits a copy keeps its keys across a column's rename.
- A table that the publisher creates again keeps the subscriber's grants on its columns.
- A key with a domain over an enum no longer blocks a copy, nor does a pool of 7 or 8 connections, or a subscriber's expression with a character that the publisher's encoding lacks. A key with `box[]` no longer stops an UPDATE.
- A copy no longer blocks at a constraint that was dropped while its table was unpublished, or at a replicated column that a table's successor lacks.
- The subscription no longer stops at a transaction that drops a foreign key and writes the referenced table, or before PostgreSQL 18 at a new table with `WITHOUT OVERLAPS`.
- An applier no longer creates its schema in a database that the relay refuses, which made a restore fail. `wait` allows it 5 s to start after such a refusal.
- `repair` no longer exits with 1 for a table that the backlog creates. `verify --schema` and `promote` accept a subscriber's own names that the publisher's encoding lacks, and the script creates the type of a generated column.
- `verify` and `repair` compare a root that has an unreadable foreign partition, and `repair` awaits the applier after it has yielded to DDL.
- `verify --schema` and `promote` find the functions and sequences that the body of a required function names. `verify` and `repair` pair `jsonb`, `hstore` and `tsvector` keys between two encodings. Before PostgreSQL 18, the script no longer fails at a partitioned table's foreign key to a filtered table.
- An index of a PostgreSQL 15 or 16 publisher whose SQL function names another without its schema no longer blocks the copy.
- Millions of open subtransactions, and copies of very large rows, stay within the documented memory. Each column on the publisher takes less of it.

## 0.3.0

### Wrong rows and leaks fixed

- A change that waited for a local UPDATE of its row was discarded in a table with a trigger.
- For about a second after DDL on a subscriber's table, rows could be merged, rounded or discarded.
- A newly enabled trigger missed changes, `UPDATE OF` triggers fired for unchanged TOAST values, and a trigger that reset
  `session_replication_role` enabled ordinary triggers and foreign keys.
- A resumed copy kept rows of other `publications`, or of an erased history. A copy could read another table that had taken its table's name.
- A copy kept only one of two rows that have the same key on the subscriber, and missed a row that a local transaction updated.
- Copies, rewrites, `DETACH PARTITION` and `SET LOGGED` erased subscriber-only values, or moved them to other rows.
- `ALTER COLUMN TYPE` could run `USING NULL`, and an added column could get a wrong value.
- `removed_partitions = "keep"` lost some partitions, and text bounds deleted wrong rows across encodings.
- A failover that erased the verdict of an adopted transaction could go unnoticed.
- Readers could see a table swap or a new partition in two steps.
- The rows of a table that was created by a transaction that 0.1.0 had prepared were lost after the upgrade.
- `repair` deleted or reverted correct rows beside a rewrite, kept partitions, edited publications or a commit that awaited a standby.
  It erased the subscriber-only values of a row whose key had another spelling, such as `1.00` for `1.0`.
- Sequences lost the stride of their increment, and those of partitioned parents were not followed. `promote` missed a `RESTART WITH` or `setval(..., false)`.
- Staging tables were visible to other roles and to the subscriber's publications. A conflict's message could contain more than the key.
- Partition bounds that the row filter rejects, and values that were overwritten before a new table was published, reached the subscriber.

### Stalls and false stops fixed

- DDL beside a prepared transaction blocked the stream permanently, and DDL on a subscriber could lose the slot.
- An applier with thousands of prepared transactions never resumed. A prepared change locked all hash or multi-column partitions.
- Replicated DDL on several tables deadlocked repeatedly with the subscriber's queries.
- Local UPDATEs and `NOT NULL ... NOT VALID` caused false conflicts. Event triggers and whole-row constraints stopped copies.
- A failover that erased only a verdict outside the slice lost the slot. Such a verdict could also extend a copy to all tables.
- With `two_phase = false`, an old PREPARE of tables outside the slice lost the slot.
- A copy could restart indefinitely behind a backlog, or under recurring changes of columns, indexes and partitions.
- `VACUUM FULL` or `REINDEX` of `pgfanout.markers` beside a prepared transaction blocked the stream permanently.
- `TRUNCATE` stopped at the foreign key of an empty or partitioned table, and a type change at a constraint or index that the publisher had dropped.
- `DROP EXPRESSION`, and rows outside a partition's bound in the transaction of an `ATTACH`, stopped the subscription.
- A table whose only key is a deferrable unique constraint could stall, and its conflicts showed `null` as the key.
- Copies and rewrites failed on a table that the subscriber publishes without a replica identity.
- Unpublished tables could fill a relay's disk, and many subscriptions or large types its memory.
- `verify`, `repair`, and a relay that was paused inside a copy delayed DDL, and so writes, on the publisher.
- A subscriber that hung stayed `streaming` for up to 30 s.
- `uninstall --dry-run`, `check` and `status` could migrate a subscriber's schema. `uninstall` now drops exactly its own staging tables.
