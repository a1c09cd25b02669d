package decode

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// DefaultBufferSize is the memory budget of all transactions' buffers.
const DefaultBufferSize = 64 << 20

var (
	// ErrNoCheckpoint reports a directory in which no checkpoint was committed.
	ErrNoCheckpoint = errors.New("no decoder checkpoint")
	// ErrCorrupt reports a damaged checkpoint or spill file. Spill files are checked when they are
	// read, so any method can return it.
	ErrCorrupt = errors.New("corrupt decoder state")
	// ErrStaleCatalog reports catalog changes that the mirror cannot follow, so it must be loaded again.
	ErrStaleCatalog = fmt.Errorf("%w: the catalog mirror is out of date", ErrCorrupt)
)

// Options configures a Decoder. Only RecordsAnnotations affects what readers of the change log receive.
type Options struct {
	FS        vfs.FS
	Directory string
	// BufferSize is the memory budget of all buffers; 0 means DefaultBufferSize. One buffer gets at
	// most a sixth of it.
	BufferSize int64
	// Output receives whole messages, which are valid only during the call: one message, or up to
	// 256 KiB of them.
	Output func(messages []byte) error
	// RowFiles receives the files to which RowBlock messages refer. If it is nil, Output receives all rows.
	RowFiles RowFileStore
	// RecordsAnnotations adds the annotations of package entry to each transaction that begins from now on. It makes the change log
	// larger, so a relay sets it only for consumers; see journal/decisions/pgoutput-annotations.md.
	RecordsAnnotations bool
}

// Decoder decodes the WAL of one database. It is not safe for concurrent use, except for
// Parse, ConvertAhead, OpenCheckpointFiles and Checkpoint.Commit.
//
// After an error that matches wal.ErrInvalid the caller may Rewind and feed the stream again.
// After any other error the output may end inside an entry, and every method fails: call Close,
// then Restore.
type Decoder struct {
	cluster  wal.Cluster
	database pg.OID
	// The bootstrap catalog contains the transactions that had ended in snapshot. All of them end at
	// or below consistentLSN, and none is output.
	snapshot        pg.Snapshot
	consistentLSN   pg.LSN
	gap             gapCause
	logEndLSN       pg.LSN // see CompleteDefinitions
	version1EndLSN  pg.LSN // the end of the entries that version 1 may have sent, or 0
	logLacksOrigins bool   // up to logEndLSN
	standbyRedoLSN  pg.LSN
	limits          limits // defaultLimits, except in tests

	recordsAnnotations bool
	clusterChange      clusterChange
	connectPublisher   publisherConnector // nil before CompleteDefinitions

	reader         *wal.Reader        // belongs to Parse, and may be ahead of cursor
	chunks         *chunkCollector    // belongs to ConvertAhead
	cursor         wal.Cursor         // after the last decoded record
	transactionEnd wal.TransactionEnd // reused for each record
	unconfirmed    unconfirmedPrepares
	openXIDs       oldestXIDTracker
	mirror         *catalog.Mirror
	origins        catalog.ReplicationOrigins
	directory      *directory
	output         output
	err            error

	// Each part calls only those that precede it.
	transactions transactionStore
	rowFiles     rowFileWriter
	encoder      rowEncoder
	heap         heapDecoder
	entries      entryWriter
}

// Statistics describes the transactions that a Decoder holds.
type Statistics struct {
	OpenTransactionCount, PreparedTransactionCount int
	BufferedBytes                                  int64 // in memory
	SpilledBytes                                   int64 // on disk, of open transactions
	SpillFileBytes                                 int64 // on disk, including those of ended transactions
	// ConsistentLSN is the position after which the output has every transaction.
	ConsistentLSN pg.LSN
}

// newDecoder returns a decoder that needs setCatalog.
func newDecoder(options Options) *Decoder {
	d := &Decoder{directory: &directory{filesystem: options.FS, path: options.Directory}, standbyRedoLSN: math.MaxUint64, limits: defaultLimits}
	d.recordsAnnotations = options.RecordsAnnotations
	d.output = output{write: options.Output, definedTables: map[schema.TableID]struct{}{}}
	d.transactions.pages = map[uint32]*xidPage{}
	d.transactions.buffers = newBufferPool(d.directory, cmp.Or(options.BufferSize, DefaultBufferSize))
	d.rowFiles = rowFileWriter{transactions: &d.transactions, cursor: &d.cursor, limits: &d.limits, directory: d.directory, rowFileStore: options.RowFiles}
	d.encoder = rowEncoder{transactions: &d.transactions, cursor: &d.cursor, openXIDs: &d.openXIDs, reservation: &d.transactions.reservation}
	d.encoder.readValue = d.encoder.readBufferedValue
	d.heap = heapDecoder{transactions: &d.transactions, rowFiles: &d.rowFiles, encoder: &d.encoder, limits: &d.limits, maxRowSize: entry.MaxRowSize}
	d.heap.deferred.encoder = rowEncoder{cursor: &d.heap.deferred.cursor, reservation: &d.transactions.reservation}
	d.heap.predictor = &relationPredictor{}
	d.chunks = &chunkCollector{pending: map[pg.XID]*pendingChunks{}}
	d.entries = entryWriter{
		transactions: &d.transactions, rowFiles: &d.rowFiles, limits: &d.limits, transactionEnd: &d.transactionEnd, output: &d.output, omitter: newOmitter(),
		origins: &d.origins, convertDeferredRow: d.heap.convertForCommit,
	}
	return d
}

func (d *Decoder) setCatalog(database pg.OID, mirror *catalog.Mirror) {
	d.database, d.heap.database = database, database
	d.mirror, d.rowFiles.mirror, d.heap.mirror, d.entries.mirror = mirror, mirror, mirror, mirror
}

// New returns a decoder that starts at bootstrap.StartLSN and takes ownership of bootstrap.Mirror.
// It removes any earlier checkpoint from the directory.
func New(bootstrap *catalog.Bootstrap, options Options) (_ *Decoder, err error) {
	d := newDecoder(options)
	d.cluster = bootstrap.GetCluster()
	d.snapshot = bootstrap.Snapshot
	d.origins = bootstrap.Origins
	d.openXIDs.recordSnapshot(bootstrap.Snapshot)
	d.consistentLSN = bootstrap.ConsistentLSN
	d.setCatalog(bootstrap.Database, bootstrap.Mirror)
	d.cursor = wal.Cursor{Timeline: bootstrap.Timeline, LSN: bootstrap.StartLSN}
	d.reader, err = wal.NewReader(d.cluster, d.cursor)
	if err != nil {
		return nil, err
	}
	if err = options.FS.MkdirAll(options.Directory); err == nil {
		err = d.directory.removeUnusedFiles(nil)
	}
	if err != nil {
		return nil, fmt.Errorf("initialize the decoder's directory: %w", err)
	}
	return d, nil
}

// Close releases the decoder's files. A checkpoint that is not yet committed can no longer be.
func (d *Decoder) Close() error {
	d.err = errClosed
	_ = d.rowFiles.blocks.waitForBlocks(0) // no checkpoint refers to them
	return d.directory.closeFiles(append(d.transactions.listFiles(), d.rowFiles.endedRowFiles...))
}

// GetPosition returns the end of the last decoded record.
func (d *Decoder) GetPosition() pg.Position {
	return pg.Position{SystemID: d.cluster.SystemID, Timeline: d.cursor.Timeline, LSN: d.cursor.LSN}
}

// GetStatistics returns the current counts and sizes.
func (d *Decoder) GetStatistics() Statistics {
	statistics := Statistics{BufferedBytes: d.transactions.buffers.memoryUsage, ConsistentLSN: d.consistentLSN}
	for _, t := range d.transactions.list {
		if t.prepareLSN != 0 {
			statistics.PreparedTransactionCount++
		}
	}
	statistics.OpenTransactionCount = len(d.transactions.list) - statistics.PreparedTransactionCount
	for _, file := range d.transactions.listFiles() {
		statistics.SpilledBytes += file.liveSize
		statistics.SpillFileBytes += file.size
	}
	return statistics
}

// Rewind discards all input that is not decoded and returns the LSN at which the stream must continue.
// Call it for each new stream.
func (d *Decoder) Rewind() pg.LSN { return d.reader.RewindTo(d.cursor) }

// SetStandbyRedoLSN sets the argument of catalog.Mirror.EvictPages. It does not affect the output.
func (d *Decoder) SetStandbyRedoLSN(lsn pg.LSN) { d.standbyRedoLSN = lsn }

// Parse stores in batch the records that end in the stream bytes at start; after an error, those that
// precede it. One goroutine may call it while another decodes earlier batches, but not during
// Rewind. data must not change until batch is decoded.
func (d *Decoder) Parse(batch *Batch, timeline pg.TimelineID, start pg.LSN, data []byte) error {
	d.reader.SetTimeline(timeline)
	return d.reader.ReadBatch(&batch.Batch, start, data)
}

// Decode consumes the next batch of Parse, and outputs all entries that end in it.
func (d *Decoder) Decode(batch *Batch) error {
	defer batch.Release()
	defer d.heap.parser.releaseRecords()
	defer d.releaseRowMemory()
	d.heap.ahead = batch.ahead.waitForRows()
	if d.err != nil {
		return d.err
	}
	d.cursor.Timeline = batch.Timeline
	records := batch.Records // batch may share a cache line with one that Parse is filling
	for index := range records {
		record := &records[index]
		d.cursor.PreviousLSN = record.LSN
		d.cursor.LSN = record.EndLSN
		if err := d.decodeRecord(record); err != nil {
			return d.recordFailure(fmt.Errorf("decode the WAL record at %s: %w", record.LSN, err))
		}
		if d.transactions.reservation.IsPaused() {
			d.releaseRowMemory()
		}
	}
	if d.cursor.LSN > d.consistentLSN {
		d.mirror.RemoveDeadTuples()
	}
	d.transactionEnd.SubXIDs = trimScratch(d.transactionEnd.SubXIDs)
	if err := d.output.flush(); err != nil {
		return d.recordFailure(err)
	}
	return d.recordFailure(d.reclaimSpillSpace())
}

func (d *Decoder) releaseRowMemory() {
	d.heap.deferred.encoder.releaseRowMemory()
	d.encoder.releaseRowMemory()
}

// recordFailure makes err, unless it is nil, the result of all later calls.
func (d *Decoder) recordFailure(err error) error {
	if errors.Is(err, wal.ErrInvalid) {
		// The record passed its checksum, so feeding it again cannot help.
		err = errors.New(err.Error())
	}
	d.err = err
	return err
}

// trimScratch returns an empty slice, which reuses scratch unless a large record made that grow.
func trimScratch[T any](scratch []T) []T {
	const maxRetainedCount = 4 << 20
	if cap(scratch) > maxRetainedCount {
		return nil
	}
	return scratch[:0]
}

func (d *Decoder) reclaimSpillSpace() error {
	if err := d.rowFiles.retireRowFiles(); err != nil || !d.transactions.buffers.needsCompaction() {
		return err
	}
	return d.transactions.buffers.compactFiles(d.transactions.listBuffers())
}

// ListUnresolved returns the Prepare entries that have no verdict at the current position.
func (d *Decoder) ListUnresolved() (prepares []entry.PendingPrepare) {
	for _, t := range d.transactions.list {
		if t.hasPrepareEntry() {
			prepares = append(prepares, entry.PendingPrepare{LSN: t.prepareLSN, Tables: t.changedTables})
		}
	}
	return prepares
}

// WriteHeartbeat outputs a Heartbeat entry at the current position.
func (d *Decoder) WriteHeartbeat(now pg.Timestamp) error {
	if d.err != nil {
		return d.err
	}
	position := d.GetPosition()
	header := entry.Header{Kind: entry.Heartbeat, Timeline: position.Timeline, LSN: position.LSN, EndLSN: position.LSN, Time: now}
	for _, t := range d.transactions.list {
		if t.hasPrepareEntry() && (header.PrepareLSN == 0 || t.prepareLSN < header.PrepareLSN) {
			header.PrepareLSN = t.prepareLSN
		}
	}
	d.output.pending = entry.AppendEnd(entry.AppendBegin(d.output.pending, &header))
	return d.recordFailure(d.output.flush())
}

func (d *Decoder) decodeRecord(record *wal.Record) error {
	if d.recordsAnnotations {
		d.transactions.annotatedLSN = record.LSN
	}
	owner, err := d.findOwner(record)
	if err != nil {
		return err
	}
	if record.ResourceManager == wal.ManagerTransaction {
		return d.decodeTransactionRecord(record)
	}
	var topLevelXID pg.XID
	if owner != nil {
		topLevelXID = owner.xid
	}
	if len(record.Blocks) > 0 || record.ResourceManager == wal.ManagerRelationMap {
		if err := d.mirror.Observe(record, topLevelXID); err != nil {
			return err
		}
		if len(record.Blocks) == 0 || record.Blocks[0].File.Database == 0 {
			if err := d.origins.Observe(record); err != nil {
				return err
			}
		}
	}
	switch record.ResourceManager {
	case wal.ManagerXLOG:
		return d.decodeControlRecord(record)
	case wal.ManagerStandby:
		if record.GetOpcode() == wal.OpcodeRunningTransactions {
			return d.decodeRunningTransactions(record)
		}
	case wal.ManagerHeap, wal.ManagerHeap2:
		if owner != nil && d.gap == noGap {
			return d.heap.decodeHeapRecord(owner, record)
		}
	case wal.ManagerMessage:
		if d.recordsAnnotations && d.gap == noGap {
			return d.decodeLogicalMessage(owner, record)
		}
	}
	return nil
}

func (d *Decoder) decodeControlRecord(record *wal.Record) error {
	opcode := record.GetOpcode()
	if opcode == wal.OpcodeShutdownCheckpoint || opcode == wal.OpcodeEndOfRecovery {
		d.discardOpenTransactions()
	}
	switch opcode {
	case wal.OpcodeShutdownCheckpoint, wal.OpcodeOnlineCheckpoint:
		redoLSN, err := wal.ParseRedoLSN(record)
		if err == nil {
			d.mirror.EvictPages(redoLSN, d.standbyRedoLSN)
			err = d.clusterChange.recordCheckpoint(record)
		}
		return err
	case wal.OpcodeParameterChange:
		return d.decodeParameterChange(record)
	}
	return nil
}
