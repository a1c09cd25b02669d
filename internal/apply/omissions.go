package apply

import (
	"crypto/sha256"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// omissionFilter removes from a stream the Delete messages whose rows `pgfanout repair` found absent.
type omissionFilter struct {
	pending map[store.Omission]pg.LSN
	header  entry.Header // of the current entry
}

// isOmitted must see every message of the stream, in order.
func (f *omissionFilter) isOmitted(message entry.Message) bool {
	if len(f.pending) == 0 {
		return false
	}
	switch message.GetKind() {
	case entry.MessageBegin:
		_ = entry.ParseBegin(message, &f.header) // the caller reports a malformed header
	case entry.MessageDelete:
		omission := store.Omission{XID: f.header.XID, Digest: sha256.Sum256(message)}
		endLSN := f.pending[omission]
		delete(f.pending, omission)
		return f.header.LSN < endLSN
	}
	return false
}

// filterMessage returns the message to apply, or nil.
func (f *omissionFilter) filterMessage(message entry.Message) entry.Message {
	if f.isOmitted(message) {
		return nil
	}
	return message
}
