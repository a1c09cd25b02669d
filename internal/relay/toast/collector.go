package toast

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/relay/hosts"
)

const (
	// maxCollectedSize limits the stored size of a value that is saved, because the collector handles one batch at a time, in memory.
	maxCollectedSize = 16 << 20
	maxBatchSize     = 1 << 20
	// maxQueueLength bounds the requests that wait. The decoder never does, so further ones are left to the streams.
	maxQueueLength = 256 << 10
	// reconnectInterval separates two attempts to open the snapshots.
	reconnectInterval = time.Second
)

// CollectorOptions describes one stream of WAL.
type CollectorOptions struct {
	Primary hosts.Primary
	// GetState returns the schema at the end of the change log.
	GetState func() *schema.State
	// GetDecodedLSN returns a position below which the decoder has reported all values.
	GetDecodedLSN func() pg.LSN
	// MaxFileSize limits the file of recent values.
	MaxFileSize int64
}

// Collector saves the values of the rows that may cross a row filter. It implements decode.ToastObserver.
type Collector struct {
	CollectorOptions
	values *Values
	recent ring
	// savedLSN is that of the store's last record at the start. The decoder repeats the WAL since its checkpoint.
	savedLSN pg.LSN
	tables   atomic.Pointer[map[pg.OID]bool] // the result of listFilteredTables
	// mayNeedSnapshots reports a value or a change of tables since the last attempt to open the snapshots.
	mayNeedSnapshots atomic.Bool
	ringFailures     *task.FailureLog // belongs to the decoder

	mutex    sync.Mutex
	queue    []request     // in LSN order; includes the current batch
	progress chan struct{} // is closed and replaced when queue shrinks
	wake     chan struct{}

	priorityReads chan priorityRead

	stop context.CancelFunc
	done chan struct{}

	// The remaining fields belong to run.
	state         *schema.State
	snapshots     *snapshotPair // nil if none are held
	nextConnectAt time.Time
	failures      *task.FailureLog
}

// StartCollector starts the only Collector of v, which the caller passes to the decoder, and stops afterwards.
func (v *Values) StartCollector(ctx context.Context, options CollectorOptions) *Collector {
	c := &Collector{
		CollectorOptions: options, values: v, recent: ring{directory: v.options.DataDirectory, capacity: min(options.MaxFileSize, maxRingSize)},
		progress: make(chan struct{}), wake: make(chan struct{}, 1), done: make(chan struct{}), priorityReads: make(chan priorityRead),
		ringFailures: task.NewFailureLog(v.options.Logger, "keep a recent TOAST value"), failures: task.NewFailureLog(v.options.Logger, "save TOAST values"),
	}
	var err error
	c.savedLSN, err = v.store.readLastLSN()
	c.failures.Record(err)
	c.tables.Store(&map[pg.OID]bool{})
	c.updateTables()
	ctx, c.stop = context.WithCancel(ctx)
	v.collector.Store(c)
	go c.run(ctx)
	return c
}

// Stop releases the snapshots, and abandons the requests that wait.
func (c *Collector) Stop() {
	c.stop()
	<-c.done
	c.values.collector.Store(nil)
	c.recent.removeValues()
}

// ObserveValue implements decode.ToastObserver.
func (c *Collector) ObserveValue(table pg.OID, recordLSN pg.LSN, pointer datum.ToastPointer, stored []byte) {
	if (*c.tables.Load())[table] {
		c.mayNeedSnapshots.Store(true)
		c.ringFailures.Record(c.recent.addValue(valueKey{pointer.RelationOID, pointer.ValueOID}, recordLSN, stored))
	}
}

// ObserveReference implements decode.ToastObserver.
func (c *Collector) ObserveReference(table pg.OID, xid pg.XID, reference entry.ToastReference) {
	if !(*c.tables.Load())[table] || reference.RecordLSN <= c.savedLSN || reference.StoredSize > maxCollectedSize {
		return
	}
	c.mayNeedSnapshots.Store(true)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) < maxQueueLength {
		c.queue = append(c.queue, request{ToastReference: reference, xid: xid})
	}
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// waitForRecord reports whether the requests of the WAL record at lsn have been handled before ctx is done. c may be nil.
func (c *Collector) waitForRecord(ctx context.Context, lsn pg.LSN) bool {
	for c != nil {
		c.mutex.Lock()
		isPending, progress := len(c.queue) > 0 && c.queue[0].RecordLSN <= lsn, c.progress
		c.mutex.Unlock()
		if !isPending {
			break
		}
		select {
		case <-progress:
		case <-c.done:
			return true
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (c *Collector) run(ctx context.Context) {
	defer close(c.done)
	defer c.closeSnapshots()
	ticker := time.NewTicker(renewalInterval / 2)
	defer ticker.Stop()
	for ctx.Err() == nil {
		c.updateTables()
		processedLSN := c.GetDecodedLSN() // precedes the batch, so that all requests below it are in the queue
		batch := c.peekBatch()
		if len(batch) > 0 {
			processedLSN = min(processedLSN, batch[0].RecordLSN)
		}
		c.recordSnapshotError(ctx, c.maintainSnapshots(ctx, processedLSN))
		if len(batch) > 0 {
			c.saveValues(ctx, batch)
			c.finishBatch(len(batch))
			c.servePriorityReads(ctx)
			continue
		}
		select {
		case <-c.wake:
		case read := <-c.priorityReads:
			read.result <- nil // the queue has been handled
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// updateTables follows the schema.
func (c *Collector) updateTables() {
	state := c.GetState()
	if state == c.state {
		return
	}
	c.state = state
	tables := listFilteredTables(state)
	previous := *c.tables.Swap(&tables)
	for table := range previous {
		if !tables[table] {
			c.recent.removeValues() // the ring would not notice that the table reuses an OID
			break
		}
	}
	if len(tables) == 0 {
		c.closeSnapshots()
	} else if !maps.Equal(tables, previous) {
		c.mayNeedSnapshots.Store(true)
	}
}

// listFilteredTables returns the tables in which an UPDATE can cross a row filter without a value of its row.
func listFilteredTables(state *schema.State) map[pg.OID]bool {
	hasFilter, hasRoot := map[pg.OID]bool{}, false
	for _, publication := range state.Publications {
		for _, table := range publication.Tables {
			if table.Filter != "" && publication.Actions&schema.ActionUpdate != 0 {
				hasFilter[table.OID], hasRoot = true, hasRoot || state.Relations.Get(table.OID).IsPartitioned
			}
		}
	}
	tables := map[pg.OID]bool{}
	addTable := func(relation schema.Relation) {
		isVariable := func(column schema.Column) bool { return !column.IsKey && column.Type.Storage.Length < 0 }
		if table := relation.Table; table != nil && !relation.IsPartitioned && table.Identity == schema.IdentityKey && slices.ContainsFunc(table.Columns, isVariable) {
			tables[table.OID] = true
		}
	}
	for oid := range hasFilter {
		addTable(state.Relations.Get(oid))
	}
	if hasRoot {
		for _, relation := range state.Relations.All() {
			for parent := relation.Parent; parent != 0; parent = state.Relations.Get(parent).Parent {
				if hasFilter[parent] {
					addTable(relation)
				}
			}
		}
	}
	return tables
}

// peekBatch returns the first requests of the queue.
func (c *Collector) peekBatch() []request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := 0
	for size := 0; count < len(c.queue) && size < maxBatchSize; count++ {
		size += c.queue[count].StoredSize + recordHeaderSize
	}
	return c.queue[:count:count]
}

func (c *Collector) finishBatch(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queue = c.queue[count:]; len(c.queue) == 0 {
		c.queue = nil
	}
	close(c.progress)
	c.progress = make(chan struct{})
}

// maintainSnapshots opens or renews the snapshots. The requests of all WAL below processedLSN have been handled.
func (c *Collector) maintainSnapshots(ctx context.Context, processedLSN pg.LSN) (err error) {
	if c.snapshots != nil {
		observed, err := c.values.options.GetPrimary()
		if err != nil {
			observed = c.Primary
		}
		if !c.snapshots.isRenewalDue(processedLSN, observed, time.Now()) {
			return nil
		}
		return c.snapshots.renewOlder(ctx)
	}
	tables := *c.tables.Load()
	if len(tables) == 0 || time.Now().Before(c.nextConnectAt) || !c.mayNeedSnapshots.Swap(false) {
		return nil
	}
	c.snapshots, err = openSnapshots(ctx, c.Primary, slices.Collect(maps.Keys(tables)))
	c.nextConnectAt = time.Now().Add(reconnectInterval)
	return err
}

// recordSnapshotError accepts nil.
func (c *Collector) recordSnapshotError(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		c.failures.Record(err)
		c.closeSnapshots()
		c.mayNeedSnapshots.Store(true)
	}
}

func (c *Collector) closeSnapshots() {
	if c.snapshots != nil {
		c.snapshots.close()
		c.snapshots = nil
	}
}

// readValues returns the stored form of each request's value, or nil.
func (c *Collector) readValues(ctx context.Context, batch []request) [][]byte {
	values := make([][]byte, len(batch))
	for index, requested := range batch {
		values[index] = c.recent.findValue(requested.ToastReference)
	}
	if c.snapshots != nil {
		c.recordSnapshotError(ctx, c.snapshots.readValues(ctx, batch, values))
	}
	return values
}

func (c *Collector) saveValues(ctx context.Context, batch []request) {
	for index, stored := range c.readValues(ctx, batch) {
		if stored != nil {
			c.failures.Record(c.values.store.appendValue(batch[index].ToastReference, stored))
		}
	}
}
