# The catalog mirror

## Problem

A physical WAL record names a file and holds raw tuple bytes. Decoding it needs the table's columns
and types as of that record, for a relay that may be hours behind, without an extension or a
superuser. Catalog changes are in WAL, but not logically: DELETE and UPDATE name the old row by TID
only, an UPDATE omits the prefix and suffix that it shares with the old row, and a record with a page
image has no tuple data at all.

## Options

| Option | Result |
|---|---|
| Query the live catalog on an unknown file or a DDL commit | Not built. It gives the schema of now, not of the record, and never that of an uncommitted or prepared transaction. |
| One copy of the catalogs keyed by TID, loaded by SQL | Not built. SQL gives no raw bytes to an ordinary role, and VACUUM FULL moves every TID without logging a mapping, even below uncommitted DDL. |
| A page cache from WAL alone, plus rows by logical key from SQL | Chosen. From a checkpoint's redo LSN, a page's image precedes every reference to its tuples. It requires `full_page_writes`. |

## Decisions inside that structure

- **A row is a projection of the needed columns**, as one byte string. SQL and WAL produce the same
  bytes, so one builder serves the mirror and `LoadState`, GRANT and ANALYZE are recognized as no
  change by comparison, and a checkpoint needs no encoder for each catalog. Tuple layouts come from each
  catalog's own `pg_attribute` rows; the only per-version constant is that `pubgencols` starts in 18.
- **Effects on table contents are rows of the overlay too** (created, rewritten, added column). One
  undo log then handles savepoints for all of them, and the checkpoint stores only that log. Taking an
  added column is a delete under the XID of the row that follows, so it is returned again if that
  subtransaction aborts together with the Fill message.
- **A rewrite is detected from heap inserts into the transient heap.** Comparing the catalog before
  and after cannot work: `ALTER COLUMN id TYPE int USING id + 10` leaves the same rows as VACUUM FULL.
  Three cases change values without such inserts and have their own rules: a binary-coercible type
  change (`integer` to `oid`), SET UNLOGGED, DELETE and SET LOGGED in one transaction, and a renamed
  enum label.
- **A dependency graph** (table to type, schema and parent; type to type) limits a commit to the
  descriptors that it affects.
- **The default tablespace is not stored.** A file that no class claims by tablespace belongs to the
  class with `reltablespace` 0, so `ALTER DATABASE SET TABLESPACE` needs no handling.
- **Eviction keeps 2,048 pages.** The first plan was to drop every page older than a checkpoint's redo
  LSN. But a promoted standby decides on page images by its last restartpoint, which can be older than
  the last checkpoint record (read in `xlog.c`, not reproduced). A dropped page would then stop the
  relay just after a failover. The risk remains for a page beyond the 2,048 newest, or one last changed
  before the bootstrap; the result is `ErrMissingTuple`, never a wrong descriptor. Both cases were later
  reproduced and fixed: see [silent-differences.md](silent-differences.md).

## Measurements

PostgreSQL 18, one run of `BenchmarkMirror` on a loaded 32-core machine. Each table has ten columns, a
primary key and a TOAST relation.

| | 100 tables | 10,000 tables |
|---|---|---|
| `Observe` and `Resolve` of a user row | 13 ns | 12 ns |
| Commit of RENAME COLUMN | 35 µs, 66 allocations | 20 µs, 66 allocations |
| Checkpoint size | 0.3 MB | 13 MB |
| `AppendCheckpoint` after DDL | 2.8 ms | 139 ms |
| ... with the encoding of unchanged rows cached | 0.03 ms | 2.8 ms |
| `ReadCheckpoint` | 8 ms | 429 ms |
| Heap | 1.1 MB | 61 MB |
| `LoadState` | 20 ms | 715 ms |

Churn: three rounds of 10,000 temporary tables, while a prepared transaction prevents pruning. A round
took the server about 3 s and the mirror 1 s. The cache held 2,421, 4,460 and 4,460 pages before each
checkpoint and 2,048 (14 MB) after it. A first attempt reused one table name and did not finish two
rounds in 200 s; distinct names removed the slowdown, which points at dead index entries on the server.

Two costs still grow with the schema: the first checkpoint after DDL encodes all rows again, and a
change to a publication rebuilds all publications.

## What the tests found

`TestRandomDDL` compares the committed mirror, the sum of its changes and each open transaction's view
with SQL. Its first run found a wrong assumption: that an ABORT record can always be mapped to its top
level. A subtransaction that wrote only through released children has no record that names the top
level, not even its ABORT. Its changes stayed in the middle of the undo log and were committed. The
top level is now taken from the children, and a commit also keeps only the XIDs that its record lists.

After that fix, 12 seeds of 5,000 steps on each of the four versions (136,319 accepted statements,
25,904 schema changes) found no difference. The builds of 15 and 16 that were used lack lz4 and zstd,
so those image codecs ran on 17 and 18 only. `FuzzReadCheckpoint` (5.3 million inputs) and
`FuzzObserve` (2.9 million) each ran for ten minutes without a failure.
