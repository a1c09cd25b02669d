package router

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"slices"
	"sync"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// maxChunkSize is the size from which a chunk is full, and the largest entry. A stream that waits for its subscriber retains one chunk.
const maxChunkSize = 256 << 10

var errUnroutable = errors.New("the entry is too large for a chunk, or is a Gap entry")

// entryIndex numbers the entries of a chunk.
type entryIndex int32

// chunk is a range of whole entries. Only the column indexes of its groups change once it is in a feed.
type chunk struct {
	startLSN, endLSN pg.LSN // it has the entries with startLSN < EndLSN <= endLSN, and heartbeats at startLSN
	messages         []byte
	entries          []entryLocation
	// unrouted lists the entries that every stream receives: all but the Commit entries that have only rows.
	unrouted []entryIndex
	groups   []*rowGroup
}

type entryLocation struct {
	endLSN      pg.LSN
	endOffset   int32 // in chunk.messages; the entry starts at the end of the previous one
	isHeartbeat bool
}

type groupKey struct {
	table schema.TableID
	kind  entry.MessageKind
}

// getGroupKey requires a row whose body has a table ID.
func getGroupKey(message entry.Message) groupKey {
	return groupKey{table: schema.TableID(binary.LittleEndian.Uint64(message.GetBody())), kind: message.GetKind()}
}

// rowGroup lists the rows of one descriptor and action.
type rowGroup struct {
	groupKey
	offsets []int32      // of the rows' messages
	entries []entryIndex // one for each offset

	mutex   sync.Mutex // guards columns
	columns map[int]*columnIndex
}

// columnIndex finds the entries of a rowGroup by the data of one column. A collision of hashes only selects another entry.
type columnIndex struct {
	hashedEntries []uint64     // sorted; the hash is in the upper half, and the entryIndex in the lower
	undecided     []entryIndex // have a row without data in the column
}

var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) << 32 }

// getSize estimates the memory of the chunk with its indexes.
func (c *chunk) getSize() int {
	const chunkOverhead, groupOverhead = 512, 256
	return chunkOverhead + 2*len(c.messages) + groupOverhead*len(c.groups)
}

func (c *chunk) getEntry(index entryIndex) []byte {
	if index == 0 {
		return c.messages[:c.entries[0].endOffset]
	}
	return c.messages[c.entries[index-1].endOffset:c.entries[index].endOffset]
}

// appendEntries appends at least the entries that have a row of the group within interest.
func (c *chunk) appendEntries(dst []entryIndex, group *rowGroup, interest publication.Interest) []entryIndex {
	switch {
	case interest.IsEmpty:
		return dst
	case interest.KeySet == nil:
		return append(dst, group.entries...)
	}
	index := c.getColumnIndex(group, interest.KeySet.ColumnIndex)
	for _, key := range interest.KeySet.Keys {
		hash := hashKey(key)
		position, _ := slices.BinarySearch(index.hashedEntries, hash)
		for ; position < len(index.hashedEntries) && index.hashedEntries[position]>>32 == hash>>32; position++ {
			dst = append(dst, entryIndex(index.hashedEntries[position]))
		}
	}
	return append(dst, index.undecided...)
}

// getColumnIndex builds an index for the first stream that needs it.
func (c *chunk) getColumnIndex(group *rowGroup, column int) *columnIndex {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if index := group.columns[column]; index != nil {
		return index
	}
	index := &columnIndex{hashedEntries: make([]uint64, 0, len(group.offsets))}
	for position, offset := range group.offsets {
		message, _, _ := entry.CutMessage(c.messages[offset:]) // readMessages has cut it before
		owner := group.entries[position]
		if !visitColumn(message, column, func(data []byte) { index.hashedEntries = append(index.hashedEntries, hashKey(data)|uint64(owner)) }) {
			index.undecided = append(index.undecided, owner)
		}
	}
	slices.Sort(index.hashedEntries)
	if group.columns == nil {
		group.columns = map[int]*columnIndex{}
	}
	group.columns[column] = index
	return index
}

// visitColumn visits the data of a column in the old and new tuples of a row. isDecided is false if a tuple has no data
// there, or if the row is malformed, which the filter reports.
func visitColumn(message entry.Message, column int, visit func(data []byte)) (isDecided bool) {
	visitTuple := func(tuple entry.Tuple) bool {
		value, rest, err := tuple.CutValue()
		for remaining := column; remaining > 0 && err == nil; remaining-- {
			value, rest, err = rest.CutValue()
		}
		if err != nil || value.IsNull() || value.IsUnchanged() {
			return false
		}
		visit(value.GetData())
		return true
	}
	row, err := entry.ParseRow(message)
	isDelete := message.GetKind() == entry.MessageDelete
	return err == nil && (!isDelete && len(row.Old) == 0 || visitTuple(row.Old)) && (isDelete || visitTuple(row.New))
}

// chunkBuilder parses messages into the next chunk, whose messages may end inside an entry.
type chunkBuilder struct {
	*chunk
	groupsByKey map[groupKey]*rowGroup

	// These describe the open entry.
	header      entry.Header
	startOffset int
	rowOffsets  []int32 // relative to startOffset
	hasOnlyRows bool
}

func newChunkBuilder(startLSN pg.LSN) *chunkBuilder {
	return &chunkBuilder{chunk: &chunk{startLSN: startLSN, endLSN: startLSN}, groupsByKey: map[groupKey]*rowGroup{}}
}

// readMessages adds the next result of reader.
func (b *chunkBuilder) readMessages(ctx context.Context, reader *changelog.Reader) error {
	messages, err := reader.Next(ctx)
	if err != nil {
		return err
	}
	return entry.ForEachMessage(messages, func(message entry.Message) error {
		entrySize := len(b.messages) - b.startOffset
		if entrySize+len(message) > maxChunkSize {
			return errUnroutable
		}
		b.messages = append(b.messages, message...)
		switch kind := message.GetKind(); {
		case kind == entry.MessageBegin:
			if err := entry.ParseBegin(message, &b.header); err != nil {
				return err
			} else if b.header.Kind == entry.Gap {
				return errUnroutable
			}
			b.rowOffsets = b.rowOffsets[:0]
			b.hasOnlyRows = entrySize == 0
		case kind == entry.MessageEnd:
			b.finishEntry()
		case kind.IsRow() && len(message.GetBody()) >= entry.TableIDSize:
			b.rowOffsets = append(b.rowOffsets, int32(entrySize))
		case !kind.IsAnnotation():
			b.hasOnlyRows = false
		}
		return nil
	})
}

func (b *chunkBuilder) finishEntry() {
	index := entryIndex(len(b.entries))
	if b.header.Kind == entry.Commit && b.hasOnlyRows {
		for _, offset := range b.rowOffsets {
			b.addRow(int32(b.startOffset)+offset, index)
		}
	} else {
		b.unrouted = append(b.unrouted, index)
	}
	b.startOffset = len(b.messages)
	b.endLSN = b.header.EndLSN
	b.entries = append(b.entries, entryLocation{endLSN: b.endLSN, endOffset: int32(b.startOffset), isHeartbeat: b.header.Kind == entry.Heartbeat})
}

func (b *chunkBuilder) addRow(offset int32, owner entryIndex) {
	key := getGroupKey(b.messages[offset:])
	group := b.groupsByKey[key]
	if group == nil {
		group = &rowGroup{groupKey: key}
		b.groupsByKey[key] = group
		b.groups = append(b.groups, group)
	}
	group.offsets = append(group.offsets, offset)
	group.entries = append(group.entries, owner)
}

// cutChunk returns the whole entries, and keeps the open one for the next chunk.
func (b *chunkBuilder) cutChunk() *chunk {
	finished, buffer := b.chunk, b.messages
	finished.messages = slices.Clone(buffer[:b.startOffset])
	b.chunk = &chunk{startLSN: finished.endLSN, endLSN: finished.endLSN, messages: append(buffer[:0], buffer[b.startOffset:]...)}
	b.startOffset = 0
	clear(b.groupsByKey)
	return finished
}
