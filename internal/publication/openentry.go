package publication

import "pgfanout/internal/format/entry"

// openEntry withholds the Begin message of an entry until that has output.
type openEntry struct {
	// begin is the Begin message of the open entry, or nil. It aliases the input during Process, and
	// beginStorage between calls.
	begin        entry.Message
	beginStorage []byte
	isStarted    bool // the output has the Begin message of the open entry
	isUnproven   bool // see Filter.IsPublicationOverdue
}

// IsInEntry reports whether the input so far ends inside an entry.
func (e *openEntry) IsInEntry() bool { return e.begin != nil }

func (e *openEntry) getEntryKind() entry.Kind { return entry.Kind(e.begin[entry.MessageHeaderSize]) }

// getHeader returns the zero value for a malformed Begin message, which every reader of the output reports.
func (e *openEntry) getHeader() (header entry.Header) {
	_ = entry.ParseBegin(e.begin, &header)
	return header
}

func (e *openEntry) processBegin(dst []byte, message entry.Message) ([]byte, error) {
	if len(message.GetBody()) == 0 {
		return dst, newUnexpectedError(message)
	}
	e.begin = message
	switch e.getEntryKind() {
	case entry.Commit, entry.Prepare:
		return dst, nil
	case entry.CommitPrepared, entry.RollbackPrepared:
		return e.startVerdict(dst)
	case entry.Heartbeat:
		if e.isUnproven {
			return dst, nil
		}
	default:
	}
	return e.startEntry(dst), nil
}

// startVerdict appends the Begin message of a verdict without its GID. The filter may not have seen the
// Prepare entry, and so cannot tell whether the transaction is in the slice. If it is, the subscriber
// has the GID under its PrepareLSN.
func (e *openEntry) startVerdict(dst []byte) ([]byte, error) {
	var header entry.Header
	if err := entry.ParseBegin(e.begin, &header); err != nil {
		return dst, err
	}
	header.GID = ""
	e.isStarted = true
	return entry.AppendBegin(dst, &header), nil
}

// startEntry appends the Begin message of the open entry unless the output has it.
func (e *openEntry) startEntry(dst []byte) []byte {
	if e.isStarted {
		return dst
	}
	e.isStarted = true
	return append(dst, e.begin...)
}

// defineOutput appends what must precede a message that refers to the route's output descriptor.
func (e *openEntry) defineOutput(dst []byte, r *route) []byte {
	dst = e.startEntry(dst)
	if r.isDefined {
		return dst
	}
	r.isDefined = true
	return entry.AppendTable(dst, r.output)
}
