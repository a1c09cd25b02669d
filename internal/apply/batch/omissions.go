package batch

import (
	"crypto/sha256"
	"math"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// omissionFilter removes or replaces the messages of a stream whose rows `pgfanout repair` found absent.
type omissionFilter struct {
	Pending store.Omissions
	header  entry.Header // of the current entry
	// nextEndLSN is a lower bound of the EndLSN of the pending omissions that have a CopyRequest.
	nextEndLSN pg.LSN
}

// filterMessage returns the message to apply, or nil. It must see every message of the stream, in order.
func (f *omissionFilter) filterMessage(message entry.Message) entry.Message {
	if len(f.Pending) == 0 {
		return message
	}
	switch message.GetKind() {
	case entry.MessageBegin:
		_ = entry.ParseBegin(message, &f.header) // the caller reports a malformed header
	case entry.MessageCopyChanges: // the staged rows are complete
		f.header = entry.Header{}
	case entry.MessageEnd:
		if request := f.findCopyRequest(); request != nil {
			return request // it ends the session
		}
	case entry.MessageUpdate, entry.MessageDelete:
		digest := sha256.Sum256(message)
		omission, isPending := f.Pending[digest]
		// A Copy entry has the transactions of a held stream without their headers.
		if isPending && (f.header.Kind == entry.Copy || f.header.XID == omission.XID && f.header.LSN < omission.EndLSN) {
			delete(f.Pending, digest)
			return omission.Replacement
		}
	}
	return message
}

// findCopyRequest returns that of an omission whose commit the stream has passed without delivering it, or nil.
func (f *omissionFilter) findCopyRequest() entry.Message {
	if f.header.EndLSN < f.nextEndLSN {
		return nil
	}
	f.nextEndLSN = math.MaxUint64
	for digest, omission := range f.Pending {
		switch {
		case omission.CopyRequest == nil:
		case f.header.Kind == entry.CommitPrepared && f.header.XID == omission.XID: // an earlier session has prepared it
			delete(f.Pending, digest)
		case omission.EndLSN <= f.header.EndLSN && (f.header.Kind == entry.Commit || f.header.Kind == entry.Heartbeat):
			return omission.CopyRequest
		default:
			f.nextEndLSN = min(f.nextEndLSN, omission.EndLSN)
		}
	}
	return nil
}
