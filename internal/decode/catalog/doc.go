// Package catalog mirrors the publisher's system catalogs from physical WAL, and gives the table
// descriptors and publications in force at the current record. A Mirror is a deterministic function
// of its bootstrap and the records that follow; only Load and LoadState perform I/O.
//
// WAL identifies an old catalog row by its TID alone, and an update omits the bytes that it shares
// with the old row. SQL returns no raw tuples, and VACUUM FULL changes TIDs without logging a
// mapping. The mirror therefore has three layers:
//
//  1. The page cache holds raw tuples by (file, block, line pointer), whatever the outcome of their
//     transaction. It starts at a checkpoint's redo LSN: with full_page_writes, the image of a page
//     precedes every later reference to its tuples. A promoted standby can omit that image, so every
//     other tuple has a summary, which names its row.
//  2. The row store holds the needed columns of each catalog row by logical key, and is loaded by
//     SQL. Each heap record becomes writes to its transaction's overlay, which has an undo log for
//     savepoints and is merged at COMMIT or COMMIT PREPARED.
//  3. Descriptors are built from rows and cached. A dependency graph limits the work of a commit to
//     the tables that it affects.
//
// A checkpoint holds the first two layers, in the encodings of package codec. From version 3, each page and each
// run of committed rows is an S2 block.
//
//	version | database | header fields | mapped files | committed rows | transactions | pages | CRC-32C u32
package catalog
