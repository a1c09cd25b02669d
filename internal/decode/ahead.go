package decode

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// The message of a row is a function of its tuples, its relation's immutable descriptor and its TOAST values. Only the
// decoder knows the last two at the row's LSN, so a goroutine for each batch converts the rows ahead with a prediction of
// both. The decoder uses such a message only if the descriptor is the same object and the values have the same bytes.
// Otherwise, and after any error, it converts the row itself, so the output does not depend on what was converted ahead.

const (
	// maxAheadSize limits the messages of one batch, and the chunks that are carried between batches. No row within it is large.
	maxAheadSize = largerow.MinSize / 2
	// predictionCount is the number of files whose relations are predicted.
	predictionCount = 4096
)

// Batch holds the records of one call of Parse, and the rows of them that were converted ahead. The zero value is empty.
type Batch struct {
	wal.Batch
	ahead aheadBatch
}

// aheadBatch belongs to its goroutine from ConvertAhead until conversion is done.
type aheadBatch struct {
	isStarted  bool // since the last Decode
	conversion sync.WaitGroup
	rows       []aheadRow // in WAL order
	storage    []byte     // of the messages
	chunkRuns  []chunkRun // in WAL order

	parser       rowParser
	encoder      rowEncoder
	chunks       []toastChunk // of the record that is being converted
	values       []aheadValue // of all rows
	valueStorage []byte
}

type aheadRow struct {
	recordLSN pg.LSN
	index     int // rowChange.index
	relation  *catalog.Relation
	message   []byte
	// The row's TOAST values are aheadBatch.values[valueStart:valueEnd].
	valueStart, valueEnd int32
	// isRun reports that message has all rows of a multi-insert, none of which has a TOAST value. The decoder then need not parse that record.
	isRun     bool
	isInBatch bool // rowChange.isInBatch of the last row
}

type aheadValue struct {
	pointer datum.ToastPointer
	stored  []byte
}

type toastChunk struct {
	oid  pg.OID
	data []byte
}

// chunkRun holds the chunks that a record's transaction has written since its previous row.
type chunkRun struct {
	recordLSN pg.LSN
	chunks    []toastChunk
}

type prediction struct {
	file     wal.RelFileLocator
	relation *catalog.Relation
}

// relationPredictor holds the TOAST relation or published table to which the decoder last resolved a file. It is safe for concurrent use.
type relationPredictor [predictionCount]atomic.Pointer[prediction]

// predictRelation returns nil if the rows of file are not converted ahead.
func (p *relationPredictor) predictRelation(file wal.RelFileLocator) *catalog.Relation {
	if found := p[file.FileNode%predictionCount].Load(); found != nil && found.file == file {
		return found.relation
	}
	return nil
}

func (p *relationPredictor) setRelation(file wal.RelFileLocator, relation *catalog.Relation) {
	if p.predictRelation(file) != relation {
		p[file.FileNode%predictionCount].Store(&prediction{file, relation})
	}
}

// chunkCollector finds the chunks that precede each row, which may be in earlier batches. It belongs to the caller of Parse.
type chunkCollector struct {
	parser  rowParser
	pending map[pg.XID]*pendingChunks
}

type pendingChunks struct {
	chunks []toastChunk
	// The first copiedCount chunks, of copiedSize bytes, do not alias a batch.
	copiedCount, copiedSize int
}

// ConvertAhead starts to convert the rows of the last result of Parse on another goroutine, for which Decode then waits.
// It is optional, and gains time only while the decoder is busy with earlier batches. Only the caller of Parse may call it.
func (d *Decoder) ConvertAhead(batch *Batch) {
	ahead, records := &batch.ahead, batch.Records
	ahead.isStarted = true
	ahead.chunkRuns = d.chunks.appendRuns(ahead.chunkRuns[:0], records, d.heap.predictor)
	ahead.conversion.Go(func() { ahead.convertRecords(records, d.heap.predictor) })
}

func (c *chunkCollector) appendRuns(runs []chunkRun, records []wal.Record, predictor *relationPredictor) []chunkRun {
	for index := range records {
		record := &records[index]
		if record.ResourceManager == wal.ManagerHeap && len(record.Blocks) > 0 {
			if relation := predictor.predictRelation(record.Blocks[0].File); relation != nil && relation.Kind == catalog.KindToast {
				c.addChunk(record)
				continue
			}
		}
		if len(c.pending) == 0 || c.pending[record.XID] == nil {
			continue
		}
		changes, _ := c.parser.parseRows(record) // the decoder reports errors
		if len(changes) > 0 {
			runs = append(runs, chunkRun{record.LSN, c.pending[record.XID].chunks})
		}
		if len(changes) > 0 && !changes[len(changes)-1].isInBatch || record.ResourceManager == wal.ManagerTransaction {
			delete(c.pending, record.XID)
		}
	}
	c.parser.releaseRecords()
	c.copyPending()
	return runs
}

func (c *chunkCollector) addChunk(record *wal.Record) {
	changes, _ := c.parser.parseRows(record)
	if len(changes) != 1 || changes[0].new == nil {
		return
	}
	if oid, _, data, err := parseToastChunk(changes[0].new); err == nil {
		pending := c.pending[record.XID]
		if pending == nil {
			pending = &pendingChunks{chunks: make([]toastChunk, 0, 8)}
			c.pending[record.XID] = pending
		}
		pending.chunks = append(pending.chunks, toastChunk{oid, data})
	}
}

// copyPending lets the pending chunks outlive their batch. Above maxAheadSize it discards them.
func (c *chunkCollector) copyPending() {
	const chunkOverhead = 64
	totalSize := 0
	for _, pending := range c.pending {
		for ; pending.copiedCount < len(pending.chunks); pending.copiedCount++ {
			chunk := &pending.chunks[pending.copiedCount]
			chunk.data = bytes.Clone(chunk.data)
			pending.copiedSize += len(chunk.data) + chunkOverhead
		}
		totalSize += pending.copiedSize
	}
	if totalSize > maxAheadSize {
		clear(c.pending)
	}
}

func (a *aheadBatch) convertRecords(records []wal.Record, predictor *relationPredictor) {
	if a.storage == nil {
		a.storage = make([]byte, 0, maxAheadSize)
		a.encoder = rowEncoder{reservation: &largerow.Reservation{}, cursor: &wal.Cursor{}, readValue: a.readValue}
	}
	clear(a.rows) // takes the cache lines back in bulk, as wal.Batch does
	a.rows, a.storage, a.values, a.valueStorage = a.rows[:0], a.storage[:0], a.values[:0], a.valueStorage[:0]
	runs := a.chunkRuns
	for recordIndex := range records {
		record := &records[recordIndex]
		if a.chunks = nil; len(runs) > 0 && runs[0].recordLSN == record.LSN {
			a.chunks, runs = runs[0].chunks, runs[1:]
		}
		changes, _ := a.parser.parseRows(record) // the decoder reports errors
		if len(changes) == 0 {
			continue
		}
		if relation := predictor.predictRelation(changes[0].file); relation != nil && relation.Kind == catalog.KindTable {
			a.convertRows(record.LSN, relation, changes)
		}
	}
	clear(a.chunkRuns)
	a.parser.releaseRecords()
	a.encoder.message, a.chunks = nil, nil
}

// convertRows takes the rows of one record.
func (a *aheadBatch) convertRows(recordLSN pg.LSN, relation *catalog.Relation, changes []rowChange) {
	rowStart, valueStart, start := len(a.rows), len(a.values), len(a.storage)
	for index := range changes {
		a.convertRow(recordLSN, relation, &changes[index])
	}
	if len(changes) > 1 && len(a.rows)-rowStart == len(changes) && len(a.values) == valueStart {
		run := aheadRow{recordLSN: recordLSN, relation: relation, message: a.storage[start:], isRun: true, isInBatch: changes[len(changes)-1].isInBatch}
		a.rows = append(a.rows[:rowStart], run)
	}
}

func (a *aheadBatch) convertRow(recordLSN pg.LSN, relation *catalog.Relation, change *rowChange) {
	valueStart, start := len(a.values), len(a.storage)
	a.encoder.message = a.storage[start:]
	a.encoder.rowSizeLimit = cap(a.storage) - start
	if len(change.old)+len(change.new) < a.encoder.rowSizeLimit && a.encoder.encodeRow(nil, relation, change) == nil {
		a.storage = append(a.storage, a.encoder.message...) // copies nothing unless the encoder has reallocated
		a.rows = append(a.rows, aheadRow{
			recordLSN: recordLSN, index: change.index, relation: relation, message: a.storage[start:], valueStart: int32(valueStart), valueEnd: int32(len(a.values)),
		})
	}
}

var errMissingChunks = errors.New("the chunks of a TOAST value were not collected")

// readValue is rowEncoder.readValue. It fails for a value that an UPDATE leaves unchanged, because only the decoder can tell that.
func (a *aheadBatch) readValue(_ *transaction, _ *schema.Table, pointer datum.ToastPointer) ([]byte, datum.Form, error) {
	start := len(a.valueStorage)
	for _, chunk := range a.chunks {
		if chunk.oid == pointer.ValueOID && len(a.valueStorage)+len(chunk.data) <= maxAheadSize {
			a.valueStorage = append(a.valueStorage, chunk.data...)
		}
	}
	stored := a.valueStorage[start:]
	if len(stored) != pointer.StoredSize {
		a.valueStorage = a.valueStorage[:start]
		return nil, 0, errMissingChunks
	}
	a.values = append(a.values, aheadValue{pointer, stored})
	return stored, getStoredForm(pointer), nil
}

// waitForRows returns the rows that were converted ahead, if ConvertAhead was called.
func (a *aheadBatch) waitForRows() aheadCursor {
	if !a.isStarted {
		return aheadCursor{}
	}
	a.isStarted = false
	a.conversion.Wait()
	return aheadCursor{isActive: true, rows: a.rows, values: a.values}
}

// aheadCursor holds the rows of the current batch that the decoder has not passed.
type aheadCursor struct {
	isActive bool
	rows     []aheadRow
	values   []aheadValue
}

// findRow returns nil if a row was not converted ahead. The arguments of successive calls must not decrease.
func (c *aheadCursor) findRow(recordLSN pg.LSN, index int) *aheadRow {
	for len(c.rows) > 0 && (c.rows[0].recordLSN < recordLSN || c.rows[0].recordLSN == recordLSN && c.rows[0].index < index) {
		c.rows = c.rows[1:]
	}
	if len(c.rows) == 0 || c.rows[0].recordLSN != recordLSN || c.rows[0].index != index {
		return nil
	}
	return &c.rows[0]
}

// findAheadRun returns the change that stands for all rows of a record, if decodeRow would take their messages with takeAheadMessage.
func (h *heapDecoder) findAheadRun(t *transaction, record *wal.Record) (run rowChange, exists bool) {
	row := h.ahead.findRow(record.LSN, 0)
	if row == nil || !row.isRun || len(row.message) > h.maxRowSize {
		return run, false
	}
	run = rowChange{kind: entry.MessageInsert, file: record.GetBlock(0).File, isInBatch: row.isInBatch, isRun: true}
	relation, err := h.mirror.Resolve(run.file, t.xid)
	return run, err == nil && relation.Kind == catalog.KindTable && h.mirror.AddOrigin(relation, t.xid) == row.relation && h.mirror.IsPublishedFor(relation.OID, t.xid)
}

// takeAheadMessage returns the message of a published table's row, or nil unless that was converted ahead from the actual input.
func (h *heapDecoder) takeAheadMessage(t *transaction, recordLSN pg.LSN, relation *catalog.Relation, change *rowChange) ([]byte, error) {
	row := h.ahead.findRow(recordLSN, change.index)
	if row == nil || row.isRun != change.isRun || row.relation != relation || len(row.message) > h.maxRowSize {
		return nil, nil
	}
	for _, value := range h.ahead.values[row.valueStart:row.valueEnd] {
		stored, form, err := h.encoder.readValue(t, relation.Table, value.pointer)
		if errors.Is(err, errStorage) {
			return nil, err
		}
		if err != nil || form == datum.FormExternal || !bytes.Equal(stored, value.stored) {
			return nil, nil
		}
	}
	h.aheadRowCount++
	return row.message, nil
}
