package direct

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/batch"
	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/isolation"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

const (
	speculationCheckInterval = 100 * time.Millisecond
	// speculationIdleTimeout limits the time for which a transaction that receives no rows prevents pruning.
	speculationIdleTimeout   = 30 * time.Second
	setPreviewLockTimeoutSQL = "SET LOCAL lock_timeout = '500ms'"
	// isBlockingSQL ignores the locks that a backend holds only while it extends a relation or cleans up a GIN index.
	isBlockingSQL = `SELECT EXISTS (SELECT FROM pg_catalog.pg_locks
		WHERE CASE WHEN NOT granted AND locktype NOT IN ('extend', 'page') THEN pg_catalog.pg_blocking_pids(pid) && $1::int4[] END)`
)

var (
	errSpeculationIdle     = errors.New("the transaction has received no rows for " + speculationIdleTimeout.String())
	errSpeculationBlocking = errors.New("another backend waits for the transaction")
	errSpeculationExists   = errors.New("the transaction is being written")
	// errPreviewStopped ends the writes of a transaction that remains usable.
	errPreviewStopped = errors.New("the remaining rows are left to the entry")
)

// previewWriter performs steps 1 and 2 of a speculator for one transaction.
type previewWriter struct {
	*speculation
	connector     connection.Connector
	statusTracker *status.Tracker
	parts         *partWriter
	relay         *status.RelayClient
	sources       map[schema.TableID]*schema.Table
	tables        map[schema.TableID]*target.Table
	// abandon rolls back the transaction unless its entry has taken it.
	abandon   func(cause error)
	idleTimer *time.Timer
	watcher   sync.WaitGroup

	connMutex sync.Mutex // guards the use of conn
	conn      *pgx.Conn  // reads the catalog and the locks
}

// runSpeculation returns when the transaction has ended.
func (s *Speculator) runSpeculation(xid pg.XID) error {
	ctx, disconnect := context.WithCancelCause(s.Connector.Ctx)
	writeCtx, stopWriting := context.WithCancel(ctx)
	defer disconnect(nil)
	current := &speculation{
		request: protocol.PreviewRequest{Subscription: s.Connector.Subscription.Name, XID: xid},
		ctx:     ctx, disconnect: disconnect, stopWriting: stopWriting, stopped: make(chan struct{}),
	}
	if _, exists := s.open.LoadOrStore(xid, current); exists {
		return errSpeculationExists
	}
	w := &previewWriter{
		speculation: current, connector: *s.Connector, statusTracker: s.StatusTracker, relay: s.Relay,
		sources: map[schema.TableID]*schema.Table{}, tables: map[schema.TableID]*target.Table{},
		parts: newPartWriter(&entry.Header{Kind: entry.Prepare}, &current.activity), // the entry can be one
	}
	w.connector.Ctx = ctx
	w.connector.Activity = &current.activity
	current.comparer = &columnComparer{openWriter: w.connector.OpenWriter, tables: map[pg.OID]*comparedTable{}}
	w.parts.comparer = current.comparer
	w.abandon = func(cause error) {
		if s.open.CompareAndDelete(xid, current) {
			disconnect(cause)
		}
	}
	w.idleTimer = time.AfterFunc(speculationIdleTimeout, func() { w.abandon(errSpeculationIdle) })
	defer w.idleTimer.Stop()

	err := w.waitForManyRows(writeCtx)
	if err == nil {
		err = w.readPreview(writeCtx, func(messages []byte) (isComplete bool, err error) {
			w.idleTimer.Reset(speculationIdleTimeout)
			return false, entry.ForEachMessage(messages, func(message entry.Message) error { return w.writeMessage(writeCtx, message) })
		})
	}
	if errors.Is(err, errPreviewStopped) && current.rows.written.count > 0 {
		err = w.parts.finishWrites(func(conn *pipeline.Conn) { conn.Queue("SET LOCAL lock_timeout = 0") })
	}
	if err == nil {
		current.writer = w.parts.writer
	} else {
		w.abandon(err)
	}
	close(current.stopped)
	<-ctx.Done()
	w.watcher.Wait()
	if w.conn != nil {
		sqlconn.Close(w.conn)
	}
	return context.Cause(ctx)
}

// waitForManyRows returns when the rows are too many for a batch, which cannot continue a transaction. It keeps none of them.
func (w *previewWriter) waitForManyRows(ctx context.Context) error {
	receivedSize := 0
	return w.readPreview(ctx, func(messages []byte) (isComplete bool, err error) {
		err = entry.ForEachMessage(messages, func(message entry.Message) error {
			if message.GetKind().IsRow() {
				receivedSize += len(message)
			}
			return nil
		})
		return receivedSize > batch.MaxBufferedSize, err
	})
}

// readPreview passes the preview to handleBuffer, from its first block.
func (w *previewWriter) readPreview(ctx context.Context, handleBuffer func(messages []byte) (isComplete bool, err error)) error {
	stream, err := w.relay.GetClient().OpenPreview(ctx, w.request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for isComplete := false; !isComplete && err == nil; {
		var messages []byte
		if messages, err = stream.Receive(); ctx.Err() != nil {
			return errPreviewStopped
		} else if err == nil {
			isComplete, err = handleBuffer(messages)
		}
	}
	return err
}

func (w *previewWriter) writeMessage(ctx context.Context, message entry.Message) error {
	switch kind := message.GetKind(); {
	case kind.IsRow():
		return w.writeRow(message)
	case kind == entry.MessageBegin:
		if err := w.waitForEarlierCommits(ctx, message); err != nil || w.conn != nil {
			return err
		}
		return w.openTransaction(ctx)
	case kind == entry.MessageTable:
		source, err := entry.ParseTable(message)
		if err == nil {
			w.sources[source.ID] = source
		}
		return err
	case kind == entry.MessagePreviewBlock:
		index, err := entry.ParsePreviewBlock(message)
		w.rows.finishBlock(index)
		return err
	case kind == entry.MessageEnd:
		return nil
	default:
		return errPreviewStopped
	}
}

func (w *previewWriter) waitForEarlierCommits(ctx context.Context, begin entry.Message) error {
	var header entry.Header
	err := entry.ParseBegin(begin, &header)
	for err == nil && w.statusTracker.GetAppliedLSN() < header.EndLSN {
		if task.Sleep(ctx, speculationCheckInterval/10) != nil {
			return errPreviewStopped
		}
	}
	return err
}

func (w *previewWriter) openTransaction(ctx context.Context) (err error) {
	if w.conn, err = w.connector.JoinSession(""); err != nil {
		return err
	}
	writer, err := w.connector.OpenWriter()
	if err != nil {
		return err
	}
	w.parts.beginWrites(writer)
	writer.Conn.Queue(setPreviewLockTimeoutSQL)
	w.watcher.Go(func() {
		defer isolation.ContainPanic(ctx)
		w.abandon(w.waitUntilBlocking(ctx))
	})
	return nil
}

func (w *previewWriter) waitUntilBlocking(ctx context.Context) (err error) {
	for isBlocking := false; !isBlocking; {
		if err = task.Sleep(ctx, speculationCheckInterval); err == nil {
			err = w.useConnection(func(ctx context.Context) error {
				return w.conn.QueryRow(ctx, isBlockingSQL, w.activity.ListWriterPIDs()).Scan(&isBlocking)
			})
		}
		if err != nil {
			return err
		}
	}
	return errSpeculationBlocking
}

func (w *previewWriter) useConnection(use func(context.Context) error) error {
	w.connMutex.Lock()
	defer w.connMutex.Unlock()
	ctx, cancel := context.WithTimeout(w.connector.Ctx, sqlconn.ConnectTimeout)
	defer cancel()
	return use(ctx)
}

func (w *previewWriter) writeRow(message entry.Message) error {
	row, err := entry.ParseRow(message)
	if err != nil {
		return err
	}
	table, err := w.GetTable(row.Table)
	if err != nil {
		return err
	}
	operation := batch.NewOperation(message, row)
	if runsSubscriberCode(table, &operation) {
		return errSpeculationUnusable
	}
	// A deferred check must see all earlier commits, and without a key it is unknown which rows later commits will match.
	if table.HasSideEffects() || table.Key == nil && operation.Kind != target.Insert {
		return errPreviewStopped
	}
	w.rows.written.addOperation(getModelID(table), &operation)
	if err := w.parts.addOperation(table, operation); err != nil {
		return err
	}
	return w.parts.countChange(message)
}

func (w *previewWriter) GetTable(id schema.TableID) (*target.Table, error) {
	if table := w.tables[id]; table != nil {
		return table, nil
	}
	if w.sources[id] == nil {
		return nil, sessionerror.NewUnexpectedMessage("a change of table %x without its descriptor", id)
	}
	for _, other := range w.tables {
		// The planner orders the changes of one descriptor, and only those of different partitions need no order.
		if other.Source.Name == w.sources[id].Name && (other.Source.Bound == nil || w.sources[id].Bound == nil) {
			return nil, errPreviewStopped
		}
	}
	w.rows.hasNewTable = true
	err := w.useConnection(func(ctx context.Context) (err error) {
		w.tables[id], err = target.Load(ctx, w.conn, w.sources[id])
		return err
	})
	return w.tables[id], err
}
