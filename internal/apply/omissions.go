package apply

import (
	"crypto/sha256"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/format/entry"
)

// omissionFilter removes or replaces the messages of a stream whose rows `pgfanout repair` found absent.
type omissionFilter struct {
	pending store.Omissions
	header  entry.Header // of the current entry
}

// filterMessage returns the message to apply, or nil. It must see every message of the stream, in order.
func (f *omissionFilter) filterMessage(message entry.Message) entry.Message {
	if len(f.pending) == 0 {
		return message
	}
	switch message.GetKind() {
	case entry.MessageBegin:
		_ = entry.ParseBegin(message, &f.header) // the caller reports a malformed header
	case entry.MessageCopyChanges: // the staged rows are complete
		f.header = entry.Header{}
	case entry.MessageUpdate, entry.MessageDelete:
		digest := sha256.Sum256(message)
		omission, isPending := f.pending[digest]
		// A Copy entry has the transactions of a held stream without their headers.
		if isPending && (f.header.Kind == entry.Copy || f.header.XID == omission.XID && f.header.LSN < omission.EndLSN) {
			delete(f.pending, digest)
			return omission.Replacement
		}
	}
	return message
}
