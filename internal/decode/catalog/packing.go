package catalog

import (
	"bytes"
	"math"

	"github.com/klauspost/compress/s2"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
)

// maxUnpackedSize exceeds any page and any run of rows, because PostgreSQL limits a value to 1 GiB.
const maxUnpackedSize = 1<<31 - 1

// packBytes compresses a part of a checkpoint. Catalog tuples are mostly the padding of names.
func packBytes(encoded []byte) []byte { return bytes.Clone(s2.Encode(nil, encoded)) }

// readPacked calls read with the contents of a result of packBytes.
func readPacked(packed []byte, read func(*codec.Reader)) error {
	if size, err := s2.DecodedLen(packed); err != nil || size > maxUnpackedSize {
		return codec.ErrMalformed
	}
	encoded, err := s2.Decode(nil, packed)
	if err != nil {
		return err
	}
	reader := codec.NewReader(encoded)
	read(reader)
	return reader.Finish()
}

// packTuples returns the compressed tuples, which replace the others until the next unpackTuples.
func (p *page) packTuples() []byte {
	if p.packed == nil {
		p.packed = packBytes(codec.AppendList(make([]byte, 0, wal.PageSize), p.tuples, codec.AppendBytes))
		p.tuples = nil
	}
	return p.packed
}

// unpackTuples returns the tuples, whose elements the caller may replace.
func (p *page) unpackTuples() [][]byte {
	if p.packed != nil {
		_ = readPacked(p.packed, p.readTuples) // only packTuples sets packed
		p.packed = nil
	}
	return p.tuples
}

func (p *page) readTuples(reader *codec.Reader) { p.tuples = codec.ReadList(reader, readCopy) }

const (
	// packedMember is that of the only item of a packed group, whose row has the compressed items.
	packedMember = math.MaxUint64
	// minPackedItemCount is the size from which packing a group saves most of its memory.
	minPackedItemCount = 8
)

// packAttributes compresses the committed attributes of a class until the next write. They are most of a large catalog, and
// are read only to build a descriptor.
func (s store) packAttributes(class pg.OID) {
	if group := (groupKey{pgAttribute, class}); len(s[group]) >= minPackedItemCount {
		s[group] = []item{{packedMember, packBytes(codec.AppendList(nil, s[group], appendItem))}}
	}
}

// getItems returns the items of a group. Those of a packed group are a copy.
func (s store) getItems(group groupKey) []item {
	items := s[group]
	if group.catalog == pgAttribute && len(items) == 1 && items[0].member == packedMember {
		_ = readPacked(items[0].row, func(reader *codec.Reader) { items = codec.ReadList(reader, readItem) }) // only packAttributes writes it
	}
	return items
}

// attributePacker fills a store with rows in any order, and packs their attributes at intervals.
type attributePacker struct {
	rows     store
	unpacked map[pg.OID]bool
	rowCount int
}

func (p *attributePacker) putRow(key rowKey, value row) {
	const packingInterval = 1 << 16
	if p.rows.putRow(key, value); key.group.catalog != pgAttribute {
		return
	}
	p.unpacked[key.group.oid] = true
	if p.rowCount++; p.rowCount%packingInterval == 0 {
		for class := range p.unpacked {
			p.rows.packAttributes(class)
		}
		clear(p.unpacked)
	}
}
