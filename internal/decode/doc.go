// Package decode turns physical WAL into the entries of the change log. A Decoder is a deterministic
// state machine: it has no clock or socket, and its entries depend only on the bootstrap
// and the WAL, not on buffer sizes or restarts.
//
// A row is converted to its log message when its record arrives, with the table descriptor of that
// LSN, and is appended to the buffer of its top-level transaction. COMMIT and PREPARE stream the
// buffer to the output, omitting the rows of aborted subtransactions and, at COMMIT, those of tables
// that no publication contains. A prepared transaction then retains only its LSN and GID until the verdict.
//
// Other goroutines may convert rows ahead (ahead.go), which never affects the output. A row of an unpublished table is
// buffered as the publisher stores it, and is converted only if an entry includes it (deferred.go).
//
// # Spill files
//
// Buffers share one memory budget. Above it, or above the bound for one buffer, bytes move to a
// shared append-only file named spill-N, as extents. Each extent points to the previous one of its
// buffer, so a buffer of any size is described by its last extent. Integers are little-endian, and
// both checksums are CRC-32C; the header's includes the extent's offset.
//
//	+-------------------+-----------------+------------+---------------------+---------+
//	| header check u32  | data check u32  | length u32 | previous offset u64 | data    |
//	+-------------------+-----------------+------------+---------------------+---------+
//
// When most of the file belongs to ended transactions, the remaining buffers move to the next file,
// a few at a time. A file is removed once no checkpoint that can be restored refers to it.
//
// # Row files
//
// From limits.largeTransactionSize on, a transaction's rows are compressed as they arrive, into a spill-N file
// of its own in the format of package rowfile, and its buffer holds a RowBlock message for each block. The
// change log links that file, so releasing the transaction reads none of those rows. Only the division of
// rows into such files depends on restarts.
//
// # Checkpoint file
//
// The file named checkpoint is replaced atomically, after the spill files that it refers to are
// synced. Its version covers the spill files too. The body, encoded with package codec, holds the
// WAL position, the open and prepared transactions, the catalog mirror, and from version 2 the recent
// commits whose changes were omitted. Version 3 adds the row files and discarded tables of each transaction.
// In version 4, their descriptors can have a schema.Origin, and a flag marks those that an earlier version began.
// From version 6, a buffer can hold deferred rows and annotations (annotation.go), and the body has the replication origins
// and the state of a major upgrade (clusterchange.go).
//
//	+------------------+-------------+------+---------------------------------+
//	| "pgfanout-dckp"  | version u32 | body | CRC-32C of all that precedes u32|
//	+------------------+-------------+------+---------------------------------+
package decode
