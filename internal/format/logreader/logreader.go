// Package logreader iterates over the messages of a change log, and tracks the entry header, the
// table descriptors and the schema that give each message its meaning.
package logreader

import (
	"fmt"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// Reader yields the messages of a sequence of buffers.
type Reader struct {
	// Header belongs to the entry of the last message.
	Header entry.Header
	// State is the schema after the last Schema message, and nil before the first.
	State *schema.State

	receive   func() ([]byte, error)
	rest      []byte
	tables    map[schema.TableID]*schema.Table
	isInEntry bool
}

// New returns a reader of the buffers that receive returns, each of which holds whole messages.
func New(receive func() ([]byte, error)) *Reader {
	return &Reader{receive: receive, tables: map[schema.TableID]*schema.Table{}}
}

// IsInEntry reports whether the entry of the last message has more messages.
func (r *Reader) IsInEntry() bool { return r.isInEntry }

// Next returns the next message, which is valid until the following call.
func (r *Reader) Next() (message entry.Message, err error) {
	for len(r.rest) == 0 {
		r.rest, err = r.receive()
		if err != nil {
			return nil, err
		}
	}
	message, r.rest, err = entry.CutMessage(r.rest)
	if err != nil {
		return nil, err
	}
	return message, r.trackMessage(message)
}

func (r *Reader) trackMessage(message entry.Message) error {
	switch message.GetKind() {
	case entry.MessageBegin:
		r.isInEntry = true
		return entry.ParseBegin(message, &r.Header)
	case entry.MessageEnd:
		r.isInEntry = false
	case entry.MessageTable:
		table, err := entry.ParseTable(message)
		if err != nil {
			return err
		}
		r.tables[table.ID] = table
	case entry.MessageSchema:
		change, err := entry.ParseSchema(message)
		if err != nil {
			return err
		}
		r.State = r.State.Apply(change)
		clear(r.tables)
	}
	return nil
}

// GetTable returns a descriptor that an earlier message defined.
func (r *Reader) GetTable(id schema.TableID) (*schema.Table, error) {
	if table := r.tables[id]; table != nil {
		return table, nil
	}
	return nil, fmt.Errorf("entry at %s refers to the undefined table descriptor %x: %w", r.Header.LSN, id, codec.ErrMalformed)
}

// ParseRow decodes an Insert, Update or Delete message, and returns its descriptor.
func (r *Reader) ParseRow(message entry.Message) (entry.Row, *schema.Table, error) {
	row, err := entry.ParseRow(message)
	if err != nil {
		return entry.Row{}, nil, err
	}
	table, err := r.GetTable(row.Table)
	return row, table, err
}

// ParseTruncate decodes a Truncate message, and returns its descriptors.
func (r *Reader) ParseTruncate(message entry.Message) (entry.Truncate, []*schema.Table, error) {
	truncate, err := entry.ParseTruncate(message)
	tables := make([]*schema.Table, len(truncate.Tables))
	for index := 0; index < len(tables) && err == nil; index++ {
		tables[index], err = r.GetTable(truncate.Tables[index])
	}
	return truncate, tables, err
}
