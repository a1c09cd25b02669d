// Package entrytest builds messages for tests.
package entrytest

import "pgfanout/internal/format/entry"

// AppendRow appends a row message. An Insert has no Old tuple, and a Delete has no New tuple.
func AppendRow(dst []byte, kind entry.MessageKind, row entry.Row) []byte {
	start := len(dst)
	dst = append(entry.StartRow(dst, kind, row.Table), row.Old...)
	if kind == entry.MessageUpdate {
		entry.FinishOldTuple(dst, start)
	}
	return entry.FinishMessage(append(dst, row.New...), start)
}
