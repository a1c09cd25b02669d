package decode

import (
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

const (
	maxOutputSize = 256 << 10
	// maxPendingSize leaves room for the Begin, End, FirstRecord and Position messages that are appended unchecked.
	maxPendingSize = maxOutputSize - 1024
)

// output batches messages, and defines each table before its first use.
type output struct {
	write   func(messages []byte) error
	pending []byte
	// definedTables holds the descriptors that were output since the last Schema message. Checkpoints
	// include it, so that every relay outputs the same messages.
	definedTables   map[schema.TableID]struct{}
	omittedMessages []byte // follow the next Schema message
}

func (o *output) flush() error {
	if len(o.pending) == 0 {
		return nil
	}
	err := o.write(o.pending)
	o.pending = o.pending[:0]
	return err
}

// reserveSpace flushes unless size more bytes fit.
func (o *output) reserveSpace(size int) error {
	if len(o.pending)+size > maxPendingSize {
		return o.flush()
	}
	return nil
}

// writeMessages outputs one message of any size, or several of at most maxPendingSize bytes.
func (o *output) writeMessages(messages []byte) error {
	if err := o.reserveSpace(len(messages)); err != nil {
		return err
	}
	if len(messages) > maxPendingSize {
		return o.write(messages)
	}
	o.pending = append(o.pending, messages...)
	return nil
}

// beginEntry outputs a Begin message with the given GID, and a Schema message unless change is nil.
func (o *output) beginEntry(header *entry.Header, gid []byte, change *schema.Change) error {
	// The GID ends the message. Appending it here avoids the allocation of header.GID.
	o.pending = entry.FinishMessage(append(entry.AppendBegin(o.pending, header), gid...), len(o.pending))
	if change != nil {
		clear(o.definedTables)
		if err := o.writeMessages(entry.AppendSchema(nil, change)); err != nil {
			return err
		}
		if err := entry.ForEachMessage(o.omittedMessages, func(message entry.Message) error { return o.writeMessages(message) }); err != nil {
			return err
		}
	}
	return nil
}

func (o *output) defineTable(table *schema.Table) error {
	if _, isDefined := o.definedTables[table.ID]; isDefined {
		return nil
	}
	o.definedTables[table.ID] = struct{}{}
	return o.writeMessages(entry.AppendTable(nil, table))
}

func (o *output) endEntry() error {
	o.pending = entry.AppendEnd(o.pending)
	return o.reserveSpace(0)
}
