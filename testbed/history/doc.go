// Package history records what clients and readers observe during replication, and checks that
// record against the promises in docs/guarantees.md. It uses only SQL and shares no logic with the
// product, so it works on any set of servers and injects no fault.
//
// Each client transaction inserts two receipts, as its first and its last change. A receipt's xid
// column is not published, so on every server it holds the local transaction that wrote the row.
// The record has four sources:
//
//   - Clients log each transaction with its outcome (acknowledged, refused or unknown) and its
//     change to the checksum of every table, which triggers on the publisher compute.
//   - A reader on each subscriber selects, in one snapshot, the receipts that its previous snapshot
//     lacked, and regularly the checksums too. It therefore knows every receipt in every snapshot.
//   - The publisher's WAL, read with pg_walinspect, gives the true order of commits, PREPAREs and
//     verdicts.
//   - Each subscriber's WAL gives the same for its local transactions, so the commit order and the
//     GIDs are checked for every transaction, and not only where a reader took a snapshot.
//
// Every server needs pg_walinspect, a superuser, and a wal_keep_size that covers the WAL of the
// longest period in which the recorder cannot reach it.
package history
