package decode

import (
	"encoding/binary"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// messageWriter is a message that occurs only in buffers. Its body is the XID, as a u32, of the
// (sub)transaction that wrote the messages that follow.
const (
	messageWriter     entry.MessageKind = 'w'
	writerMessageSize                   = entry.MessageHeaderSize + 4
)

// switchWriter makes xid the writer of the next messages in t.changes.
func (d *Decoder) switchWriter(t *transaction, xid pg.XID) error {
	if xid == t.writerXID {
		return nil
	}
	t.writerXID = xid
	t.hasWriterMessages = true
	message := binary.LittleEndian.AppendUint32(entry.StartMessage(make([]byte, 0, writerMessageSize), messageWriter), uint32(xid))
	return d.writeBuffer(&t.changes, entry.FinishMessage(message, 0))
}

// bufferMessage adds a message of the (sub)transaction xid to t.
func (d *Decoder) bufferMessage(t *transaction, xid pg.XID, message []byte) error {
	if t.changes.getSize() >= d.limits.largeTransactionSize && !t.isLarge && d.rowFileStore != nil {
		if err := d.convertToLarge(t); err != nil {
			return err
		}
	}
	if t.isLarge {
		return d.bufferInLargeTransaction(t, xid, message)
	}
	if err := d.switchWriter(t, xid); err != nil {
		return err
	}
	return d.writeBuffer(&t.changes, message)
}

// writeBuffer appends data to a buffer, and enforces the memory budget.
func (d *Decoder) writeBuffer(b *buffer, data []byte) error {
	if err := d.buffers.write(b, data); err != nil || !d.buffers.isOverBudget() {
		return err
	}
	return d.buffers.evictBuffers(d.transactions.listBuffers())
}

func (d *Decoder) newHeader(kind entry.Kind, record *wal.Record) entry.Header {
	return entry.Header{Kind: kind, Timeline: d.cursor.Timeline, LSN: record.LSN, EndLSN: record.EndLSN}
}

// releaseTransaction outputs the entry of the Commit or Prepare record that is in d.transactionEnd.
// A Commit entry without messages is omitted.
func (d *Decoder) releaseTransaction(t *transaction, header *entry.Header, change *schema.Change) error {
	err := d.finishBlock(t)
	if err == nil && header.Kind == entry.Prepare && (t.unpublished.size > d.limits.maxInlineUnpublishedSize || len(t.unpublished.discardedOIDs) > 0) {
		err = d.separateUnpublishedRows(t, header.EndLSN)
	}
	if err != nil {
		return err
	}
	isBegun := false
	beginOnce := func() error {
		if isBegun {
			return nil
		}
		isBegun = true
		return d.output.beginEntry(header, t.gid, change, t.tables.list)
	}
	size := t.changes.getSize()
	isPlain := !t.hasWriterMessages && t.changes.spilledSize == 0 && size <= maxPendingSize && len(d.omitter.selected) == 0 && len(t.rowFiles) == 0
	if header.Kind == entry.Prepare || change != nil || (isPlain && size > 0) {
		if err := beginOnce(); err != nil {
			return err
		}
	}
	if header.Kind == entry.Prepare {
		err = d.writePreparedSchema(t)
	}
	if err != nil {
		return err
	}
	if isPlain {
		err = d.output.reserveSpace(int(size))
		d.output.pending = t.changes.appendMemoryTo(d.output.pending)
	} else {
		err = d.visitCommittedMessages(t, func(message entry.Message) error {
			if d.omitter.omitMessage(message) {
				return nil
			}
			if err := beginOnce(); err != nil {
				return err
			}
			if message.GetKind() == entry.MessageRowBlock {
				return d.releaseRowBlock(t, message, header.EndLSN)
			}
			return d.output.writeMessages(message)
		})
	}
	if err != nil || !isBegun {
		return err
	}
	return d.output.endEntry()
}

// visitCommittedMessages calls visit for each message that t itself wrote, or one of the
// subtransactions that d.transactionEnd lists.
func (d *Decoder) visitCommittedMessages(t *transaction, visit func(entry.Message) error) error {
	isCommitted := true
	return d.visitMessages(&t.changes, func(writerXID pg.XID) {
		_, isListed := slices.BinarySearchFunc(d.transactionEnd.SubXIDs, writerXID, func(a, b pg.XID) int { return int(int32(a - b)) })
		isCommitted = isListed || writerXID == t.xid
	}, func(message entry.Message) error {
		if !isCommitted {
			return nil
		}
		return visit(message)
	})
}

// visitMessages calls setWriter for each writer message of a buffer, and visit for each other message.
func (d *Decoder) visitMessages(b *buffer, setWriter func(pg.XID), visit func(entry.Message) error) error {
	assembly := d.output.assembly
	err := d.buffers.read(b, 0, b.getSize(), func(piece []byte) error {
		assembly = append(assembly, piece...)
		rest := assembly
		for {
			message, next, cutErr := entry.CutMessage(rest)
			if cutErr != nil {
				break // The next piece continues the message.
			}
			rest = next
			if message.GetKind() == messageWriter && len(message) == writerMessageSize {
				setWriter(pg.XID(binary.LittleEndian.Uint32(message.GetBody())))
			} else if err := visit(message); err != nil {
				return err
			}
		}
		if len(rest) < len(assembly) {
			assembly = append(trimScratch(assembly), rest...)
		}
		if size := entry.PeekMessageSize(assembly); size > cap(assembly) {
			assembly = d.growRowBuffer(assembly, size+maxExtentLength)
		}
		return nil
	})
	d.output.assembly = trimScratch(assembly)
	if err == nil && len(assembly) > 0 {
		return fmt.Errorf("%w: the buffer of a transaction ends inside a message", ErrCorrupt)
	}
	return err
}

// writePreparedSchema outputs the schema under which the rows of a Prepare entry are read. The Schema
// message, which applies to all later entries, comes with the verdict.
func (d *Decoder) writePreparedSchema(t *transaction) error {
	change := d.markDiscardedTables(t, d.mirror.Prepare(t.xid))
	if change == nil {
		return nil
	}
	return d.output.writeMessages(entry.AppendPreparedSchema(nil, change))
}
