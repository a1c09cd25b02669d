package wal

import (
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
)

// Batch holds the records that end in one buffer of the stream, so that one goroutine can read them and
// another can interpret them. The zero value is empty.
type Batch struct {
	// Timeline is that of the buffer.
	Timeline pg.TimelineID
	// Records aliases the buffer, and is valid until Release or the next ReadBatch.
	Records []Record

	blocks    []Block // the storage of Record.Blocks
	assembled []byte  // the storage of the records that span pages or buffers
	// hasLongRecord is true if a record has storage of its own.
	hasLongRecord bool
}

// Release frees the storage of any long record. Call it when the records are no longer used.
func (b *Batch) Release() {
	if b.hasLongRecord {
		*b = Batch{}
	}
}

func (b *Batch) reset() {
	b.Release()
	// Another core has these cache lines. Clearing takes them back in bulk, which is faster than one
	// miss for each record; see journal/decisions/decode-speed.md.
	clear(b.Records)
	clear(b.blocks)
	b.Records = b.Records[:0]
	b.blocks = b.blocks[:0]
	b.assembled = b.assembled[:0]
}

// ReadBatch replaces the contents of batch with the records that end in data, which starts at the given
// LSN. After an error, batch holds the records that precede it.
func (r *Reader) ReadBatch(batch *Batch, start pg.LSN, data []byte) error {
	batch.reset()
	batch.Timeline = r.cursor.Timeline
	if start != r.inputLSN || len(r.input) > 0 {
		return fmt.Errorf("WAL stream is not contiguous: expected LSN %s, actual %s", r.inputLSN+pg.LSN(len(r.input)), start)
	}
	r.input = data
	for {
		record := batch.prepareRecord()
		if isRead, err := r.readRecord(record, batch); !isRead {
			return err
		}
		batch.Records = batch.Records[:len(batch.Records)+1]
		batch.blocks = batch.blocks[:len(batch.blocks)+len(record.Blocks)]
	}
}

// prepareRecord returns the element after Records, with capacity for any number of blocks.
func (b *Batch) prepareRecord() *Record {
	count := len(b.Records)
	if count == cap(b.Records) {
		b.Records = slices.Grow(b.Records, count+1)
	}
	if cap(b.blocks)-len(b.blocks) <= maxBlockID {
		b.blocks = make([]Block, 0, 2*cap(b.blocks)+maxBlockID+1) // earlier records keep the previous array
	}
	record := &b.Records[:count+1][count]
	record.Blocks = b.blocks[len(b.blocks):]
	return record
}

// retainRecord returns the bytes of an assembled record in storage of the batch, and an empty buffer
// in which the next record can be assembled.
func (b *Batch) retainRecord(data []byte) (retained, reusable []byte) {
	if len(data) > maxRetainedBufferSize {
		b.hasLongRecord = true
		return data, nil
	}
	b.assembled = append(b.assembled, data...)
	return b.assembled[len(b.assembled)-len(data):], data[:0]
}
