package decode

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// messageWriter is a message that occurs only in buffers. Its body is the XID, as a u32, of the
// (sub)transaction that wrote the messages that follow.
const (
	messageWriter     entry.MessageKind = 'w'
	writerMessageSize                   = entry.MessageHeaderSize + 4
)

// transactionStore holds the open and prepared transactions, and their buffers.
type transactionStore struct {
	transactionTable
	buffers      bufferPool
	evictedRange xidRange             // contains the xidRuns of all transactions
	assembly     []byte               // a message that spans pieces of a buffer
	reservation  largerow.Reservation // covers the results of growRowBuffer while they hold a large row
}

// switchWriter makes xid the writer of the next messages in t.changes.
func (s *transactionStore) switchWriter(t *transaction, xid pg.XID) error {
	if xid == t.writerXID {
		return nil
	}
	t.writerXID = xid
	t.hasWriterMessages = true
	message := binary.LittleEndian.AppendUint32(entry.StartMessage(make([]byte, 0, writerMessageSize), messageWriter), uint32(xid))
	return s.writeBuffer(&t.changes, entry.FinishMessage(message, 0))
}

// writeBuffer appends data to a buffer, and enforces the memory budget.
func (s *transactionStore) writeBuffer(b *buffer, data []byte) error {
	if err := s.buffers.write(b, data); err != nil || !s.buffers.isOverBudget() {
		return err
	}
	return s.buffers.evictBuffers(s.listBuffers())
}

// writeChange is writeBuffer for a message and its Position, which may be empty.
func (s *transactionStore) writeChange(b *buffer, position, message []byte) error {
	if len(position) > 0 {
		if err := s.buffers.write(b, position); err != nil {
			return err
		}
	}
	return s.writeBuffer(b, message)
}

// growRowBuffer makes room for count more bytes of a row. For a large row it waits for the memory budget.
func growRowBuffer(reservation *largerow.Reservation, buffer []byte, count int) []byte {
	_ = reservation.Acquire(context.Background(), len(buffer)+count) // fails only if the context ends
	return largerow.GrowBuffer(buffer, count)
}

// appendBufferRange appends the bytes of a buffer from start to end (exclusive) to dst.
func (s *transactionStore) appendBufferRange(dst []byte, b *buffer, start, end int64) ([]byte, error) {
	dst = growRowBuffer(&s.reservation, dst, int(end-start))
	err := s.buffers.read(b, start, end, func(piece []byte) error {
		dst = append(dst, piece...)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errStorage, err)
	}
	return dst, nil
}

func (s *transactionStore) resetToastValues(t *transaction) {
	s.buffers.reset(&t.toastData)
	t.toastValues = t.toastValues[:0]
}

// changeVisitor receives a buffered message, and the Position message directly before it, which may be empty.
type changeVisitor func(position, message entry.Message) error

// maxRunSize limits the runs of visitMessages. A run is one message, or consecutive row messages of one descriptor.
const maxRunSize = 32 << 10

// getRunSize returns the size of the run at the start of piece, whose first message has firstSize bytes.
func getRunSize(piece []byte, firstSize int) int {
	first, runSize := entry.Message(piece), firstSize
	for first.GetKind().IsRow() {
		next := entry.Message(piece[runSize:])
		size := entry.PeekMessageSize(next)
		if size == 0 || runSize+size > min(len(piece), maxRunSize) || !next.GetKind().IsRow() || entry.GetRowTable(next) != entry.GetRowTable(first) {
			break
		}
		runSize += size
	}
	return runSize
}

// visitCommittedMessages is visitMessages for the messages that t itself wrote, or one of subXIDs.
func (s *transactionStore) visitCommittedMessages(t *transaction, subXIDs []pg.XID, acceptsRuns bool, visit changeVisitor) error {
	isCommitted := true
	return s.visitMessages(&t.changes, acceptsRuns, func(writerXID pg.XID) {
		_, isListed := slices.BinarySearchFunc(subXIDs, writerXID, func(a, b pg.XID) int { return int(int32(a - b)) })
		isCommitted = isListed || writerXID == t.xid
	}, func(position, message entry.Message) error {
		if !isCommitted {
			return nil
		}
		return visit(position, message)
	})
}

// visitMessages calls setWriter for each writer message of a buffer, and visit for each other message but a Position.
// If acceptsRuns, visit can receive a run in place of a message.
func (s *transactionStore) visitMessages(b *buffer, acceptsRuns bool, setWriter func(pg.XID), visit changeVisitor) error {
	assembly := s.assembly
	position := make([]byte, 0, entry.MaxPositionSize)
	visitMessage := func(message entry.Message) (err error) {
		switch kind := message.GetKind(); {
		case kind == entry.MessagePosition:
			position = append(position[:0], message...)
		case kind == messageWriter && len(message) == writerMessageSize:
			setWriter(pg.XID(binary.LittleEndian.Uint32(message.GetBody())))
		default:
			err, position = visit(position, message), position[:0]
		}
		return err
	}
	err := s.buffers.read(b, 0, b.getSize(), func(piece []byte) error {
		for len(piece) > 0 {
			if size := entry.PeekMessageSize(piece); len(assembly) == 0 && size > 0 && size <= len(piece) {
				if acceptsRuns {
					size = getRunSize(piece, size)
				}
				if err := visitMessage(piece[:size]); err != nil {
					return err
				}
				piece = piece[size:]
				continue
			}
			// The message spans pieces. Its header is assembled first, and then its body.
			size := max(entry.PeekMessageSize(assembly), entry.MessageHeaderSize)
			length := min(size-len(assembly), len(piece))
			assembly, piece = append(growRowBuffer(&s.reservation, assembly, size-len(assembly)), piece[:length]...), piece[length:]
			if len(assembly) == entry.PeekMessageSize(assembly) {
				if err := visitMessage(assembly); err != nil {
					return err
				}
				assembly = trimScratch(assembly)
			}
		}
		return nil
	})
	s.assembly = trimScratch(assembly)
	if err == nil && len(assembly) > 0 {
		return fmt.Errorf("%w: the buffer of a transaction ends inside a message", ErrCorrupt)
	}
	return err
}

// listFiles returns the spill files and row files of the open transactions.
func (s *transactionStore) listFiles() []*spillFile {
	files := s.buffers.listFiles()
	for _, t := range s.list {
		files = append(files, t.rowFiles...)
	}
	return files
}
