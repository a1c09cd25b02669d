package direct

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/alter"
	"pgfanout/internal/apply/batch"
	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/movedrows"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/tablecache"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// entryTables is the subscriber's tables as the current entry sees them.
type entryTables interface {
	queryRecords(schema.TableID, func(context.Context, *pgx.Conn) error) error
	GetTable(schema.TableID) (*target.Table, error)
	getColumnNumbersSQL(*target.Table) string
}

// copyWriter applies the messages that only a Copy entry has.
type copyWriter struct {
	*connection.Control
	*partWriter
	CopyAttempt
	entry      entryTables
	editor     *alter.Editor
	tables     *tablecache.Cache
	sequencer  *order.Sequencer
	logger     *slog.Logger
	info       *protocol.StreamInfo
	openWriter func() (*target.Writer, error)

	preparesToResend []pg.LSN
	alteredTables    []schema.TableName // see entry.CopyStart
	shouldSwap       bool
	// precedesBarrier holds until the barrier of a swap, which commits all earlier writes. afterBarrier has the steps that write more than staging tables.
	precedesBarrier bool
	afterBarrier    []func() error
	installedTables map[schema.TableName]bool
	claimedTables   map[schema.TableName]*target.Table
	// stagingIDs is not nil while the changes of the entry go to the staging tables.
	stagingIDs map[schema.TableID]schema.TableID // by the ID of the published descriptor
	// redirectedTables lists the tables whose staging tables have received changes.
	redirectedTables []schema.TableName
	// keyRecorders has, by the ID of the published descriptor, those of the redirected tables that have pending keys.
	keyRecorders map[schema.TableID]*copier.KeyRecorder
}

func (w *copyWriter) applyMessage(message entry.Message) error {
	switch kind := message.GetKind(); {
	case w.header.Kind != entry.Copy:
	case w.Phase != CopySwitching:
		return sessionerror.NewUnexpectedMessage("a copy of tables that are not staged")
	case kind == entry.MessageCopyStart:
		return w.startCopy(message)
	case w.claimedTables == nil:
	case kind == entry.MessageCopyChanges:
		return w.startCopyChanges()
	case kind == entry.MessageErasedRows:
		return w.applyErasedRows(message)
	case kind == entry.MessageKeyChange:
		return w.applyKeyChange(message)
	case kind == entry.MessageCopyInstall:
		return w.finishCopyChanges()
	}
	return sessionerror.NewUnexpectedMessage("a message of kind %q in entry %s", message.GetKind(), w.header.LSN)
}

// startCopy leaves prepared only the transactions whose rows the copy does not change, and adds those that
// need no copied row. A reader of the copied rows then finds their GIDs.
func (w *copyWriter) startCopy(message entry.Message) error {
	start, err := entry.ParseCopyStart(message)
	if err != nil {
		return err
	}
	// An entry just before this one can have required another copy, which this one must not settle.
	if settings := w.sequencer.GetSettings(); !status.HasSamePendingCopies(&settings, &w.Settings) {
		return order.NewRestart("an earlier entry has required another copy")
	}
	if err = w.RunWithTimeout(func(ctx context.Context) error { return w.Staged.CheckStaging(ctx, w.Store.Conn) }); err != nil {
		return err
	}
	if w.Settings.Generation == 0 && w.Store.MayReplaceRows {
		if err = w.RunWithTimeout(func(ctx context.Context) error { return w.Store.ReplacePublisher(ctx, w.info.SystemID) }); err != nil {
			return err
		}
	}
	w.alteredTables = start.AlteredTables
	w.editor.StartCopy(&start)
	for _, sliceRemoval := range start.SliceRemovals {
		w.MayGetPreparedRows[sliceRemoval.Table] = true
	}
	w.claimedTables = map[schema.TableName]*target.Table{}
	w.installedTables = map[schema.TableName]bool{}
	var ids []schema.TableID
	for _, source := range w.Staged.ListSources() {
		delete(w.MayGetPreparedRows, source.OID)
		w.tables.PutSource(source)
		ids = append(ids, source.ID)
	}
	if err = w.tables.PrefetchTables(ids); err != nil {
		return err
	}
	w.logger.Info("copying tables", "table_count", len(ids), "lsn", w.header.EndLSN)
	w.preparesToResend, err = w.sequencer.RollBackPreparesForCopy(start.Prepares)
	if err != nil {
		return err
	}
	preparedCount, err := w.prepareBeforePosition(start.Prepares)
	w.shouldSwap = w.Staged.ShouldSwap && preparedCount == 0
	w.precedesBarrier = w.shouldSwap
	return err
}

// prepareBeforePosition prepares transactions ahead of the position, on another connection. One that fails here is
// tried again by the next session.
func (w *copyWriter) prepareBeforePosition(prepares []entry.UnresolvedPrepare) (preparedCount int, err error) {
	var writer *target.Writer
	for _, prepare := range prepares {
		if _, needsResend := slices.BinarySearch(w.preparesToResend, prepare.LSN); !needsResend || len(prepare.Messages) == 0 || w.sequencer.WasCopyBlocked() {
			continue
		}
		if writer == nil {
			if writer, err = w.openWriter(); err != nil {
				return 0, err
			}
		}
		var header entry.Header
		if err = newPartWriter(&header, w.Activity).prepareInserts(writer, w.Store.ID, prepare.Messages, w.Staged); sessionerror.IsRejection(err) {
			break
		} else if err != nil {
			return 0, err
		}
		w.sequencer.AddEarlyPrepare(&header)
		preparedCount++
	}
	return preparedCount, nil
}

func (w *partWriter) prepareInserts(writer *target.Writer, id store.ID, messages []byte, staged *copier.Result) error {
	return entry.ForEachMessage(messages, func(message entry.Message) error {
		switch message.GetKind() {
		case entry.MessageBegin:
			err := entry.ParseBegin(message, w.header)
			w.beginWrites(writer)
			return err
		case entry.MessageEnd:
			return w.prepareWrites(id, 0) // it writes only copied tables
		default:
			row, err := entry.ParseRow(message)
			if err != nil {
				return err
			}
			table, err := staged.GetDestination(row.Table)
			if err != nil {
				return err
			}
			return w.addOperation(table, batch.NewOperation(message, row))
		}
	})
}

// startCopyChanges decides where the changes go that the staged rows lack. They go to the staging tables, so that a merge
// never undoes a change that the stream has applied. A copy without a position has no such change, and installs the
// rows first, which spares the staging tables an index, unless it swaps or only a staging table can complete the changes.
// A table for which copier.Result.IsAdded holds has no such change either.
func (w *copyWriter) startCopyChanges() error {
	if w.shouldSwap {
		w.afterBarrier = append(w.afterBarrier, w.editor.PrepareCopyChanges)
	} else {
		if err := w.editor.PrepareCopyChanges(); err != nil {
			return err
		}
		if err := w.editor.ReconcileTables(); err != nil {
			return err
		}
		var err error
		if w.Settings.Generation == 0 {
			err = w.installTables(w.Staged.HasAddedValues)
		} else if w.Staged.HasAddedTable() {
			err = w.installTables(func(index int) bool { return !w.Staged.IsAdded(index) })
		}
		if err != nil {
			return err
		}
	}
	w.stagingIDs, w.keyRecorders = map[schema.TableID]schema.TableID{}, map[schema.TableID]*copier.KeyRecorder{}
	return nil
}

// finishCopyChanges installs the tables that startCopyChanges has not.
func (w *copyWriter) finishCopyChanges() error {
	w.stagingIDs = nil
	return w.installTables(func(int) bool { return false })
}

// maxQueuedStatementCount is the number of statements for single rows that are sent together.
const maxQueuedStatementCount = 500

// limitQueuedStatements follows queueTableSQL for a single row.
func (w *partWriter) limitQueuedStatements() error {
	if len(w.queued) < maxQueuedStatementCount {
		return nil
	}
	w.writer.Conn.QueueMark()
	return w.sendAndAwait(w.writer.Conn.Send)
}

// applyKeyChange follows the last change of the staging tables.
func (w *copyWriter) applyKeyChange(message entry.Message) error {
	change, err := entry.ParseKeyChange(message)
	if err != nil {
		return err
	}
	index, table, err := w.claimStoredRows(change.Table)
	if err != nil {
		return err
	}
	if sql := w.Staged.GetKeyChangeSQL(index, table, change); sql != "" {
		if guard := w.Staged.FindTruncationGuard(index, table, change); guard != nil {
			w.queueTableSQL(table, guard.GetSQL())
		}
		w.queueTableSQL(table, store.GetExecutionWithIdentitySQL(table.OID, sql))
	}
	if sql := w.Staged.GetMovedKeySQL(index, table, change); sql != "" {
		w.queueTableSQL(table, sql)
	}
	return w.limitQueuedStatements()
}

func (w *copyWriter) applyErasedRows(message entry.Message) error {
	rows, err := entry.ParseErasedRows(message)
	if err != nil {
		return err
	}
	var table *target.Table
	var index int
	var sql string
	switch source := w.tables.GetSource(rows.Table); {
	case source == nil:
		return sessionerror.NewUnexpectedMessage("erased rows without a descriptor")
	case rows.Action == entry.ErasedRevert:
		if table, err = w.entry.GetTable(rows.Table); err == nil {
			sql, err = w.Staged.GetRevertSQL(table, rows)
		}
	default:
		if index, table, err = w.claimStoredRows(source.Name); err == nil {
			sql, err = w.Staged.GetErasedRowSQL(index, table, rows)
		}
	}
	if err != nil {
		return err
	}
	w.queueTableSQL(table, sql)
	w.writer.Conn.QueueMark()
	return w.sendAndAwait(w.writer.Conn.Send)
}

// claimStoredRows ends the changes of the staging tables, and returns the result of claimTable for a copied table.
func (w *copyWriter) claimStoredRows(name schema.TableName) (index int, table *target.Table, err error) {
	w.stagingIDs = nil
	index, source := w.Staged.FindSource(name)
	if source == nil {
		return 0, nil, sessionerror.NewUnexpectedMessage("a change of the stored rows of a table that is not copied")
	}
	table, err = w.claimTable(index, source)
	return index, table, err
}

// claimTable returns the subscriber's table for an element of copier.Result.ListSources. The first call queues the
// statement that fails unless the copy may replace its rows.
func (w *copyWriter) claimTable(index int, source *schema.Table) (*target.Table, error) {
	if table := w.claimedTables[source.Name]; table != nil {
		return table, nil
	}
	table, err := w.entry.GetTable(source.ID)
	if err != nil {
		return nil, err
	}
	if err = w.RunWithTimeout(func(ctx context.Context) error { return w.Staged.FindForeignColumns(ctx, w.Store, index, table) }); err != nil {
		return nil, err
	}
	var claimSQL string
	err = w.entry.queryRecords(source.ID, func(ctx context.Context, conn *pgx.Conn) (err error) {
		claimSQL, err = w.Staged.GetClaimSQL(ctx, conn, index, table)
		return err
	})
	if err != nil {
		return nil, err
	}
	w.queueTableSQL(table, claimSQL)
	w.queueTableSQL(table, w.entry.getColumnNumbersSQL(table))
	w.claimedTables[source.Name] = table
	return table, nil
}

// redirectTable returns the descriptor under which the changes of a published one are written.
func (w *copyWriter) redirectTable(id schema.TableID) schema.TableID {
	if w.stagingIDs == nil || w.tables.GetSource(id) == nil || w.installedTables[w.tables.GetSource(id).Name] {
		return id
	}
	if _, isKnown := w.stagingIDs[id]; !isKnown {
		descriptor := w.Staged.GetStagingDescriptor(w.tables.GetSource(id))
		w.tables.PutSource(descriptor)
		w.stagingIDs[id] = descriptor.ID
		w.redirectedTables = append(w.redirectedTables, w.tables.GetSource(id).Name)
		w.keyRecorders[id] = w.Staged.NewKeyRecorder(w.tables.GetSource(id))
	}
	return w.stagingIDs[id]
}

// recordKeys follows redirectTable for a change. It makes the keys of that change pending, if its table has pending keys.
func (w *copyWriter) recordKeys(row entry.Row) error {
	recorder := w.keyRecorders[row.Table]
	if recorder == nil {
		return nil
	}
	keys, err := recorder.ListKeys(row)
	for index := 0; err == nil && index < len(keys); index++ {
		err = w.addOperation(recorder.Table, target.Operation{Kind: target.Insert, New: keys[index]})
	}
	return err
}

// takePreinstalledWriter returns the writer whose open transaction the entry must continue, or nil.
func (w *copyWriter) takePreinstalledWriter(attach func(*pgx.Conn) (*target.Writer, error)) (*target.Writer, error) {
	if w.header.Kind != entry.Copy || w.Phase != CopySwitching {
		return nil, nil
	}
	var conn *pgx.Conn
	err := w.RunWithTimeout(func(ctx context.Context) (err error) {
		conn, err = w.Staged.TakeConnection(ctx, !w.hasEntryFailed)
		return err
	})
	if errors.Is(err, copier.ErrPreinstallationLost) {
		return nil, order.NewBoundedRestart("%v", err)
	} else if conn == nil {
		return nil, err
	}
	w.logger.Info("continuing a copy that was compared or inserted beside the stream")
	return attach(conn)
}

// installTables makes the subscriber's tables equal to the staging tables, except those that are installed or deferred.
// isDeferred takes an index into copier.Result.ListSources.
func (w *copyWriter) installTables(isDeferred func(int) bool) error {
	staged := w.Staged
	if err := w.sendPart(); err != nil {
		return err
	}
	if w.shouldSwap {
		for _, sql := range staged.MarkChanged(w.redirectedTables) {
			w.writer.Conn.Queue(sql)
		}
		for _, sql := range staged.ListBarrierStatements() {
			w.writer.Conn.Queue(sql)
		}
		w.writer.Conn.Queue(sqlconn.LimitLockWaitsSQL)
		w.precedesBarrier = false
		for _, runStep := range w.afterBarrier {
			if err := runStep(); err != nil {
				return err
			}
		}
	}
	if len(w.installedTables) == 0 {
		if err := w.editor.BindTables(); err != nil {
			return err
		}
	}
	var indexes []int
	sources := staged.ListSources()
	for index, source := range sources {
		if w.installedTables[source.Name] || isDeferred(index) {
			continue
		}
		if _, err := w.claimTable(index, source); err != nil {
			return err
		}
		w.installedTables[source.Name] = true
		indexes = append(indexes, index)
	}
	if w.shouldSwap {
		w.writer.Conn.Queue(staged.GetSwapSQL())
	}
	return w.queueInstallations(indexes)
}

// queueInstallations queues the statements that install claimed tables, and then compare their row counts with those of
// the staging tables. A trigger may write any table, so with one each table is counted before the next is installed.
func (w *copyWriter) queueInstallations(indexes []int) error {
	sources := w.Staged.ListSources()
	getTable := func(index int) *target.Table { return w.claimedTables[sources[index].Name] }
	hasTriggers := func(index int) bool { return target.NewCopyGenerator(getTable(index)).HasTriggers() }
	groupSize := max(1, len(indexes))
	if slices.ContainsFunc(indexes, hasTriggers) {
		groupSize = 1
	}
	for group := range slices.Chunk(indexes, groupSize) {
		for _, index := range group {
			if err := w.queueInstallation(index, getTable(index)); err != nil {
				return err
			}
		}
		for _, index := range group {
			if sql := w.Staged.GetRowCountCheckSQL(index, getTable(index)); sql != "" && !hasTriggers(index) {
				w.queueTableSQL(getTable(index), sql)
			}
		}
	}
	return nil
}

func (w *copyWriter) queueInstallation(index int, table *target.Table) error {
	w.queueTableSQL(table, w.Staged.GetInstallSQL(index, table))
	if len(table.DeferrableKeys) == 0 {
		return nil
	}
	w.queued[w.writer.Conn.GetStatementCount()] = plan.Statement{Table: table}
	return w.writer.Write(table, []target.Operation{{Kind: target.VerifyUnique}}, false)
}

// finishCopy sets the state that commits with the copied rows.
func (w *copyWriter) finishCopy() error {
	if w.Phase != CopySwitching {
		return sessionerror.NewUnexpectedMessage("a copy of tables that are not staged")
	}
	if err := w.editor.FinishCopy(); err != nil {
		return err
	}
	for _, source := range w.Staged.ListSources() {
		if !w.Staged.IsKeyed(source.Name) {
			w.writer.Conn.ParseUnnamed(store.GetAcceptanceSQL(source.Name))
			w.writer.Conn.QueueUnnamed()
		}
	}
	w.writer.Conn.Queue(movedrows.GetSavingSQL(w.Store.ID))
	w.Store.ID.QueueConfirmationReset(w.writer.Conn)
	w.Store.ID.QueueFormerColumnRemoval(w.writer.Conn)
	w.queueTablePositions()
	w.Store.ID.QueueFinishCopy(w.writer.Conn, w.header.EndLSN)
	w.sequencer.SetSettings(order.Settings{Generation: w.info.Generation, Encoding: w.info.Encoding, IsTwoPhase: w.info.IsTwoPhase, Switches: w.info.Switches})
	return nil
}
