package changestream

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/toast"
)

// transactionWriter sends the published changes of one transaction at a time.
type transactionWriter struct {
	*output
	options   *Options
	projector *publication.Projector

	header  *entry.Header
	state   *schema.State // after the transaction
	isBegun bool          // the client has the Begin message
	buffer  []byte        // for a projected row

	// The annotations so far. For a prepared transaction that is sent at its verdict, origin is that of the verdict.
	firstLSN pg.LSN
	position entry.Position
	origin   entry.ReplicationOrigin
}

func newTransactionWriter(options *Options, output *output) *transactionWriter {
	return &transactionWriter{output: output, options: options, projector: publication.NewProjector(options.Publications)}
}

// startTransaction takes the states before and after the transaction. header stays valid until its end.
func (w *transactionWriter) startTransaction(header *entry.Header, previous, state *schema.State) {
	w.header, w.state, w.isBegun = header, state, false
	w.firstLSN, w.position, w.origin = 0, entry.Position{}, entry.ReplicationOrigin{}
	w.projector.SetStates(previous, state)
}

// isOmitted reports whether the client has excluded the whole transaction by its origin.
func (w *transactionWriter) isOmitted() bool { return w.options.OmitsOrigins && w.origin.ID != 0 }

// getSentHeader returns the header with the time that the client receives.
func (w *transactionWriter) getSentHeader() *entry.Header {
	if w.origin.ID == 0 {
		return w.header
	}
	sent := *w.header
	sent.Time = w.origin.Time
	return &sent
}

func (w *transactionWriter) getChangeLSN() pg.LSN { return w.firstLSN + pg.LSN(w.position.Offset) }

// sendBegin does nothing if the client has the Begin message.
func (w *transactionWriter) sendBegin() error {
	switch {
	case w.isBegun:
		return nil
	case w.firstLSN == 0:
		return failure.New(failure.CodeUndecodableChange, "the change log lacks its LSNs, origin and logical messages, because it began before a relay had a pgoutput_address")
	case w.origin.Name == "" && w.origin.ID != 0 && w.origin.ID != pg.DoNotReplicateID:
		return failure.New(failure.CodeUndecodableChange, "the change log lacks the name of its replication origin %d", w.origin.ID)
	}
	w.isBegun, w.progress.Anchor = true, w.header.GetAnchor()
	if w.header.Kind == entry.Prepare {
		return w.encoder.AppendBegin(w.getSentHeader(), w.firstLSN, &w.origin)
	}
	return w.encoder.AppendBegin(w.getSentHeader(), w.getChangeLSN(), &w.origin)
}

// finishTransaction omits a transaction without a published change, unless its entry is a Prepare.
func (w *transactionWriter) finishTransaction() error {
	if !w.isBegun && w.header.Kind != entry.Prepare || w.isOmitted() {
		return nil
	}
	if err := w.sendBegin(); err != nil {
		return err
	}
	w.progress.TransactionCount++
	return w.encoder.AppendEnd(w.getSentHeader())
}

// writeMessage takes a message between Begin and End, other than a Table or Schema message.
func (w *transactionWriter) writeMessage(ctx context.Context, message entry.Message) (err error) {
	switch kind := message.GetKind(); {
	case w.isOmitted():
	case kind == entry.MessagePosition:
		w.position, err = entry.ParsePosition(message)
	case kind == entry.MessageFirstRecord:
		w.firstLSN, err = entry.ParseFirstRecord(message, cmp.Or(w.header.PrepareLSN, w.header.LSN))
	case kind == entry.MessageOrigin && !w.header.IsVerdict():
		w.origin, err = entry.ParseOrigin(message)
	case kind == entry.MessagePreparedSchema:
		return w.applyPreparedSchema(message)
	case kind == entry.MessageFailure:
		failed, err := entry.ParseFailure(message)
		if err == nil && w.projector.IsPublished(failed.Table) {
			return failed.Error
		}
		return err
	case w.options.OmitsOrigins && w.position.Flags&entry.FlagOrigin != 0:
	case kind.IsRow():
		return w.writeRow(ctx, message)
	case kind == entry.MessageTruncate:
		return w.writeTruncate(message)
	case kind == entry.MessageLogical:
		return w.writeLogicalMessage(message)
	}
	return err // the other messages let an applier follow DDL
}

func (w *transactionWriter) writeLogicalMessage(message entry.Message) error {
	logical, err := entry.ParseLogical(message)
	if err != nil || !slices.ContainsFunc(w.options.MessagePrefixes, func(pattern string) bool { return config.MatchesPrefix(pattern, string(logical.Prefix)) }) {
		return err
	}
	if w.header.XID == entry.MajorUpgradeXID {
		return failure.New(failure.CodeUndecodableChange, "the change log lacks the logical messages with prefix %.63q that the upgraded publisher wrote before `upgrade-publisher finish`", logical.Prefix)
	}
	if logical.OmittedSize > 0 {
		return failure.New(failure.CodeRowTooLarge, "the logical message with prefix %.63q has %d bytes, expected at most %d", logical.Prefix, logical.OmittedSize, wal.MaxMessageSize)
	}
	isTransactional, isFirst := !w.header.IsNontransactional(), !w.isBegun
	if isTransactional {
		if err := w.sendBegin(); err != nil {
			return err
		}
	}
	if isFirst && w.header.Kind == entry.Commit { // the entry may have only annotations, so that changelog.Log.FindAnchor ignores it
		w.progress.Anchor = pg.Anchor{Timeline: w.header.Timeline, LSN: w.header.EndLSN}
	}
	if err := w.encoder.AppendLogicalMessage(w.getChangeLSN(), logical, isTransactional); err != nil {
		return err
	}
	return w.flushIfFull()
}

// applyPreparedSchema does nothing at a verdict, whose Schema message has preceded.
func (w *transactionWriter) applyPreparedSchema(message entry.Message) error {
	change, err := entry.ParseSchema(message)
	if err == nil && w.header.Kind == entry.Prepare {
		change.Publications = w.state.Publications
		w.projector.SetStates(w.state, w.state.Apply(change))
	}
	return err
}

// describeTable precedes a change of a table.
func (w *transactionWriter) describeTable(projection *publication.Projection) error {
	if err := w.sendBegin(); err != nil {
		return err
	}
	return w.encoder.DescribeTable(projection.Table, projection.ReplicaIdentity)
}

func (w *transactionWriter) writeRow(ctx context.Context, message entry.Message) error {
	row, err := entry.ParseRow(message)
	if err != nil {
		return err
	}
	projection, err := w.projector.FindProjection(row.Table)
	if projection == nil {
		return err
	}
	projected, err := projection.ProjectRow(w.buffer, message)
	if projected == nil || err != nil {
		return err
	}
	if isAlias := &projected[0] == &message[0]; !isAlias && cap(projected) <= flushSize {
		w.buffer = projected
	}
	hadLargeRow := w.hasLargeRow
	if projected.GetKind() == entry.MessageInsert && message.GetKind() == entry.MessageUpdate {
		projected, err = w.completeRow(ctx, projection.Table, projected)
	}
	if err == nil {
		err = w.describeTable(projection)
	}
	if err == nil {
		err = w.encoder.AppendRow(w.getChangeLSN(), projection.Table, projected)
	}
	switch {
	case err != nil:
		return err
	case w.hasLargeRow && !hadLargeRow:
		return w.flushMessages()
	default:
		return w.flushIfFull()
	}
}

// completeRow adds its unchanged TOAST values to a row that enters the row filter. pgoutput omits them, and a subscriber then stores NULL.
func (w *transactionWriter) completeRow(ctx context.Context, table *schema.Table, insert entry.Message) (entry.Message, error) {
	row, err := w.options.ToastValues.FetchRow(ctx, w.header.XID, table, insert)
	if err == nil {
		defer row.Close()
		err = w.reserveMemory(ctx, row.Size)
	}
	if err == nil {
		insert, err = row.AppendInsert(nil, w.state.Database.MajorVersion)
	}
	if errors.Is(err, toast.ErrUnavailable) {
		return nil, failure.New(failure.CodeMissingValue, "%v: %v", publication.ErrMissingValue, err).WithTable(table.Name)
	}
	return insert, err
}

func (w *transactionWriter) writeTruncate(message entry.Message) error {
	truncate, err := entry.ParseTruncate(message)
	if err != nil {
		return err
	}
	var tables []*schema.Table
	for _, id := range truncate.Tables {
		projection, err := w.projector.FindProjection(id)
		if projection != nil && projection.IsTruncatePublished {
			tables = append(tables, projection.Table)
			err = w.describeTable(projection)
		}
		if err != nil {
			return err
		}
	}
	if len(tables) == 0 {
		return nil
	}
	return w.encoder.AppendTruncate(w.getChangeLSN(), tables, w.position.Flags&entry.FlagCascade != 0, truncate.RestartIdentity)
}
