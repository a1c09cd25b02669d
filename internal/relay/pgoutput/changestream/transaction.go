package changestream

import (
	"context"
	"errors"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/toast"
)

// transactionWriter sends the published changes of one transaction at a time.
type transactionWriter struct {
	*output
	projector   *publication.Projector
	toastValues *toast.Values

	header  *entry.Header
	state   *schema.State // after the transaction
	isBegun bool          // the client has the Begin message
	buffer  []byte        // for a projected row
}

// startTransaction takes the states before and after the transaction. header stays valid until its end.
func (w *transactionWriter) startTransaction(header *entry.Header, previous, state *schema.State) {
	w.header, w.state, w.isBegun = header, state, false
	w.projector.SetStates(previous, state)
}

// sendBegin does nothing if the client has the Begin message.
func (w *transactionWriter) sendBegin() error {
	if w.isBegun {
		return nil
	}
	w.isBegun, w.progress.Anchor = true, w.header.GetAnchor()
	return w.encoder.AppendBegin(w.header)
}

// finishTransaction omits a transaction without a published change, unless its entry is a Prepare.
func (w *transactionWriter) finishTransaction() error {
	if !w.isBegun && w.header.Kind != entry.Prepare {
		return nil
	}
	if err := w.sendBegin(); err != nil {
		return err
	}
	w.progress.TransactionCount++
	return w.encoder.AppendEnd(w.header)
}

// writeMessage takes a message between Begin and End, other than a Table or Schema message.
func (w *transactionWriter) writeMessage(ctx context.Context, message entry.Message) error {
	switch message.GetKind() {
	case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
		return w.writeRow(ctx, message)
	case entry.MessageTruncate:
		return w.writeTruncate(message)
	case entry.MessagePreparedSchema:
		return w.applyPreparedSchema(message)
	case entry.MessageFailure:
		failed, err := entry.ParseFailure(message)
		if err == nil && w.projector.IsPublished(failed.Table) {
			return failed.Error
		}
		return err
	default: // the other messages let an applier follow DDL
		return nil
	}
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
		err = w.encoder.AppendRow(projection.Table, projected)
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
	row, err := w.toastValues.FetchRow(ctx, w.header.XID, table, insert)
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
	return w.encoder.AppendTruncate(tables, truncate.RestartIdentity)
}
