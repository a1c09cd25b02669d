// Package copysource is the relay's side of a copy: it reads tables on the publisher, and joins their rows to a stream.
//
// A copy has these steps. Every transaction below the oldest active LSN has ended.
//
//  1. Snapshot (snapshot.go). Retain the log from the oldest active LSN, and export a snapshot S. Its end L is
//     the end of the log once that holds all WAL that existed when S was taken.
//  2. Ranges (ranges.go). The applier reads block ranges of S in parallel and stages them. With publisher.copy_dsn,
//     the relay reads most of their rows on a standby (standby.go).
//  3. Refresh (changes.go). After an interruption, the remaining ranges are read in a later snapshot.
//     A row that nobody has modified is still in its block, and the log has the keys of all others,
//     which are read again. The staged rows then equal the later snapshot.
//  4. Switch (copy.go). The stream has a Copy entry at L, in which the applier installs the staged
//     rows. It continues with the tables' changes from the commits up to L that S lacks. A snapshot
//     corresponds to no LSN, so those are selected by XID.
//
// Until the switch, the stream follows each table's entry.CopyMode. No step waits for an open or
// prepared transaction, unless that holds an exclusive lock.
package copysource
