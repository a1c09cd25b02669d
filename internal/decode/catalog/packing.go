package catalog

import (
	"bytes"

	"github.com/klauspost/compress/s2"

	"pgfanout/internal/base/codec"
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
