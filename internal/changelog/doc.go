// Package changelog stores the entries that the decoder releases, and serves them to any number of
// readers from any position between the log's floor and its end.
//
// Append copies messages into the memory tail, where readers see them at once and share them.
// Full blocks are compressed in parallel and written in order by one goroutine. A reader that falls
// behind the tail continues from the files, and returns to the tail when it catches up. Nothing
// waits for a reader.
//
// The latest heartbeat is kept beside the tail and in the manifest. It enters a block only when
// another kind of entry follows it or the last segment must end, so an idle log does not grow.
//
// # Format, version 4
//
// A directory holds a manifest, segments and, from version 2, row files. Integers of fixed size are little-endian, and
// checksums are CRC-32C. From version 4, a row can have an entry.ToastReference, an entry can have annotations, and
// a block can hold the result of entry.PackHeaders.
//
// The log is one sequence of blocks, and a block's offset counts all bytes before it, including
// deleted ones. A segment is a range of whole blocks in a file named OFFSET-LSN.segment, both in
// hexadecimal. Every entry with an EndLSN above LSN begins in that segment or a later one. A segment
// may start inside an entry, so its size and block count are bounded. The file names and the block
// headers are the LSN index: a seek reads the headers of one segment, whatever the size of the log.
//
//	block:
//	+--------------+----------+----------+------------+--------------+-----------------+---------+
//	| checksum u32 | flags u8 | size u32 | stored u32 | last LSN u64 | payload sum u32 | payload |
//	+--------------+----------+----------+------------+--------------+-----------------+---------+
//
// The checksum covers the block's offset and the rest of the header. The payload (package compression)
// has stored bytes, and decodes to size bytes of whole messages. Last LSN is the EndLSN of
// the last entry that begins in or before the block. A block either ends with an End message or
// contains none. The first block of a segment is not part of any entry: it holds a complete Schema
// message and the Table messages in force.
//
// The upper five bits of flags count the earlier blocks of the segment that have definitions, or are 0
// if that number is unknown or higher. A seek can therefore pass damaged blocks that had none.
//
//	manifest, one copy at byte 0 and one at byte 4096:
//	+----------+-------------+--------------+------------+------+
//	| PGFANLOG | version u32 | checksum u32 | length u32 | body |
//	+----------+-------------+--------------+------------+------+
//
// The checksum covers the length and the body. The body (package codec) holds the offset of the
// first segment, the synced offset, the position there, the latest heartbeat, and from version 4 the
// position from which entries have annotations. The copies are
// overwritten in place, one after the other, so deleting segments needs no free space.
//
// The manifest is the commit point. The synced offset is always the end of an entry, and Open
// discards everything above it: a torn block, an incomplete entry, and whatever was not synced,
// all of which the decoder repeats. Any other defect is a CorruptionError for whatever needs that block.
//
// A RowBlock message refers to a block of the file ENDLSN-NUMBER.rows (package rowfile), which the
// decoder wrote before the transaction ended. That file is synced before the manifest that covers its
// entry, and is deleted when the floor reaches ENDLSN.
//
// TruncateAfter writes the new last segment as OFFSET-LSN.replacement, named after the new synced
// offset and end. Open renames that file if the manifest has those values, and otherwise removes it.
package changelog
