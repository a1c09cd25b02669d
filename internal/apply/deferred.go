package apply

import (
	"maps"
	"slices"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

const (
	// maxDeferredSize bounds the memory of the deferred PREPAREs. One that does not fit is prepared at its position.
	maxDeferredSize = 32 << 20
	// deferredEntryOverhead estimates the memory of a deferred PREPARE apart from its rows.
	deferredEntryOverhead = 200
)

// deferredPrepares holds the Prepare entries whose verdicts the relay already has, until these arrive. A transaction
// that is prepared keeps the subscriber from pruning, which halves its rate (journal/late-prepare.md).
//
// An entry is returned to the stream, and then applied like any other:
//   - before its verdict. The publisher has kept its rows locked until then, so no entry in between depends on it.
//   - before an entry that does more than change rows, since it was written under the earlier schema.
//
// Meanwhile it is in store.State.Deferred, so that the relay sends it again to the next session.
type deferredPrepares struct {
	// isCoalescing implements coalesce_resolved_prepares: a deferred transaction commits as an ordinary one.
	// That saves both of its flushes, so a subscriber catches up as fast as without two-phase transactions. It is
	// off by default because it relaxes P3. Turn it on if `status` reports that verdict flushes limit a subscriber,
	// and nothing there needs to see every GID (journal/coalesced-prepares.md).
	isCoalescing bool
	entries      map[pg.LSN]deferredPrepare
	size         int
}

type deferredPrepare struct {
	header entry.Header
	rows   []byte
}

func (d *deferredPrepares) addEntry(prepare deferredPrepare) {
	d.entries[prepare.header.LSN] = prepare
	d.size += len(prepare.rows) + deferredEntryOverhead
}

func (d *deferredPrepares) hasEntry(lsn pg.LSN) bool {
	_, exists := d.entries[lsn]
	return exists
}

func (d *deferredPrepares) takeEntry(lsn pg.LSN) deferredPrepare {
	prepare := d.entries[lsn]
	delete(d.entries, lsn)
	d.size -= len(prepare.rows) + deferredEntryOverhead
	return prepare
}

// takeMessages removes entries and returns their messages, in a form that is not deferred again.
func (d *deferredPrepares) takeMessages(lsns []pg.LSN) (messages []byte) {
	for _, lsn := range lsns {
		prepare := d.takeEntry(lsn)
		prepare.header.IsResolved = false
		messages = entry.AppendEnd(append(entry.AppendBegin(messages, &prepare.header), prepare.rows...))
	}
	return messages
}

func isRowChange(message entry.Message) bool {
	kind := message.GetKind()
	return kind == entry.MessageInsert || kind == entry.MessageUpdate || kind == entry.MessageDelete || kind == entry.MessageTruncate
}

// deferPrepare consumes the current entry if it can be deferred.
func (r *entryReader) deferPrepare() (isDeferred bool, err error) {
	header := &r.staged.header
	state := r.batcher.records.state
	if !header.IsResolved || r.staged.isSkipped || len(state.CopyTables) > 0 || slices.Contains(state.PreparesToResend, header.LSN) ||
		r.batcher.executor.getPreparedState(header.LSN) != schedule.Absent {
		return false, nil
	}
	var rows []byte
	for {
		message, err := r.stream.readMessage()
		if err != nil {
			return false, err
		}
		if message.GetKind() == entry.MessageEnd {
			break
		}
		if !isRowChange(message) || r.deferred.size+len(rows)+len(message) > maxDeferredSize {
			r.stream.unreadMessages(message)
			r.stream.unreadMessages(rows)
			return false, nil
		}
		rows = append(rows, message...)
	}
	if err := r.batcher.submitVerdicts(); err != nil {
		return false, err
	}
	r.deferred.addEntry(deferredPrepare{header: *header, rows: rows})
	r.batcher.records.addDeferred(header)
	return true, nil
}

// restoreDuePrepares returns to the stream the deferred entries that must precede the current one, and then the
// current one's Begin message. isRestored is false if there are none.
func (r *entryReader) restoreDuePrepares(begin entry.Message) (isRestored bool, err error) {
	header := &r.staged.header
	first, err := r.stream.readMessage()
	if err != nil {
		return false, err
	}
	r.stream.unreadMessages(first)
	var lsns []pg.LSN
	switch {
	case !isRowChange(first) && first.GetKind() != entry.MessageEnd:
		lsns = slices.Sorted(maps.Keys(r.deferred.entries))
	case !r.staged.isVerdict() || !r.deferred.hasEntry(header.PrepareLSN):
		return false, nil
	case r.hasFailedBefore(header) || !r.isBatchable(header.PrepareLSN):
		lsns = []pg.LSN{header.PrepareLSN}
	case !r.deferred.isCoalescing:
		lsns = r.appendAdjacentPrepares([]pg.LSN{header.PrepareLSN})
	default:
		if prepare := r.deferred.takeEntry(header.PrepareLSN); header.Kind == entry.CommitPrepared {
			header.Kind = entry.Commit
			r.stream.unreadMessages(prepare.rows)
		}
		return false, nil
	}
	r.stream.unreadMessages(begin)
	r.stream.unreadMessages(r.deferred.takeMessages(lsns))
	return true, nil
}

// isBatchable reports whether a PREPARE is deferred, and will not be applied alone.
func (r *entryReader) isBatchable(lsn pg.LSN) bool {
	prepare, exists := r.deferred.entries[lsn]
	return exists && !r.hasFailedBefore(&prepare.header)
}

// appendAdjacentPrepares appends the deferred PREPAREs of the verdicts that directly follow the current one, so
// that those verdicts can share its batch.
func (r *entryReader) appendAdjacentPrepares(lsns []pg.LSN) []pg.LSN {
	var header entry.Header
	for rest := r.stream.buffer; len(lsns) < maxVerdictCount; {
		message, next, err := entry.CutMessage(rest)
		rest = next
		switch {
		case err == nil && message.GetKind() == entry.MessageEnd:
		case err != nil || message.GetKind() != entry.MessageBegin || entry.ParseBegin(message, &header) != nil,
			header.Kind == entry.Heartbeat || !r.isBatchable(header.PrepareLSN):
			return lsns
		default:
			lsns = append(lsns, header.PrepareLSN)
		}
	}
	return lsns
}
