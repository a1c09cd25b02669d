# Attribute versions, and other changes of PostgreSQL 18.7 and 19

## Problem

The releases of November 2026 (15.20, 16.16, 17.12, 18.7, 19.0) store `pg_attver=LSN` in `pg_attribute.attoptions`. Scripts against a
build from source showed two effects: `ALTER COLUMN TYPE ... USING` moved subscriber-only values to other rows, and no first copy swapped its tables.

The decoder knew a conversion as an update of `pg_attribute` that changes only properties of the type. `attoptions` was none, so no column counted as converted.

## Options for the decoder

| Option | Result |
|---|---|
| Count `attoptions` as a property of the type, as an earlier prototype did | Rejected after reading `ATExecAlterColumnType`: it also writes the version to every later column. Those would count as converted, so they could no longer identify rows, and ordinary conversions would stop. |
| Compare the version with the LSN of the transaction's previous record | Needs a new position in each open transaction and in the checkpoint. Not built. |
| The first update with a new version is the conversion | Chosen. A version is the WAL insert position, and each conversion writes WAL, so two never share one. The version is the value of the existing marker row, so savepoints and checkpoints need no new code. |

After a promotion, WAL can omit a part of the new tuple. Such a column counts as converted, as before, which can only cause a stop.

The test emulates the server's updates with `UPDATE pg_attribute`, so it fails without the change on the packaged 15 too.

## The other uses of `pg_attribute`

- `describe_table` compared `attoptions`. It now omits the options that start with `pg_`, which the manual reserves.
- A column's `xmin` now also changes when an earlier column is converted. Fingerprints only need to change, and `adopt` can only refuse more.
  `columnDefaultSQL` could take an inherited column for a new one if one transaction of the subscriber converts first. A plain transaction adds first, and I could not reproduce it.
- A composite datum has the version in `datum_typmod` and `t_ctid`. The decoder reads neither.

## PostgreSQL 19

- `REPACK (CONCURRENTLY)` repeats concurrent DELETEs with `XLH_DELETE_NO_LOGICAL`. Its inserts and updates already lacked the flags for decoding.
  It is not MVCC-safe, but a copy already fails if the file node differs from that of its snapshot.
- `pg_subscription_rel` lists sequences, with the page LSN of their last synchronization. They are no part of a position.
- `ALTER CONSTRAINT ... NOT ENFORCED` of a `CHECK` is followed as a drop, which works on every version of the subscriber. 18 reaches the same state by
  `DROP` and `ADD` in one transaction. Omitting unenforced constraints from the descriptor was simpler, but their renames and drops would no longer be followed.
  A foreign key stays, because the applier does not check it, and nothing would create it again.
- The text of a `pg_lsn` is padded with zeros, so `verify` found equal rows different between 19 and an earlier version. It now removes the padding, except inside a composite value, where that could hide a difference of another field.

## Scenarios

All scenarios ran on builds of both branches, except three that need PostGIS. Three others ran `ALTER SCHEMA ... RENAME` or `ADD ATTRIBUTE` beside a prepared transaction that uses
the object, for which the new releases make the publisher wait. They now make the same changes directly in the catalogs, which needs no lock, and pass on a packaged release and on 18.7.

## Independent test (by a model)

A conversion that 0.4.0 had decoded on 18.7 still moved subscriber-only values after the upgrade (`upgrade_backlog_moves_local_values.sh`, which needs such a server to fail).
Its entry lists no converted column, and did not tell the applier which release had decoded it.

A change with a rewrite now has a flag that no earlier release sets. A transaction that was open in an earlier checkpoint gets a marker row, and then no flag.
Without the flag, the pairing of rows treats each column as converted, unless an index on it has kept its OID. The rule is limited to the pairing, which only a table with
unpublished columns has, so other tables cannot stop. `TestRewriteOfEarlierReleaseCountsAsConversion` uses a statement that gives the same rows without a conversion of the second column, so it needs no new server.

The cost is a stop at a harmless conversion of a key in the backlog, if the table has subscriber-only values. The publisher's minor release could prove an old entry complete,
but the entry does not record it, and the present one says nothing about a server that was replaced since. A list of all columns in `ConvertedColumns` would need no field
in the protocol, but would also change the comparisons for triggers and for saved rows. Neither was built.
