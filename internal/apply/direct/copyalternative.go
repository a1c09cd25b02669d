package direct

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// applyCopyRequired chooses the message's entry.CopyAlternative if that gives the subscriber the same rows as the copy.
func (w *entryWriter) applyCopyRequired(required entry.CopyRequired) error {
	if required.Alternative == entry.NoAlternative || required.Alternative == entry.AlternativeRemoveRows && w.writer == nil {
		return w.RequireCopy(required)
	}
	table, err := w.GetTable(required.TableID)
	if _, isFailure := errors.AsType[*failure.Error](err); isFailure { // the copy may repair the table
		return w.RequireCopy(required)
	} else if err != nil {
		return err
	}
	isChosen := false
	switch required.Alternative {
	case entry.AlternativeAcceptDelete:
		isChosen = table.CanReinsertRows()
	case entry.AlternativeRemoveRows:
		isChosen, err = w.removeRows(table, required)
	default:
	}
	if isChosen || err != nil {
		return err
	}
	return w.RequireCopy(required)
}

// removeRows performs entry.AlternativeRemoveRows, if the table permits that.
func (w *entryWriter) removeRows(table *target.Table, required entry.CopyRequired) (isRemoved bool, err error) {
	policy := copier.Policy{StoreID: w.Store.ID, IsRequested: func(schema.TableName) bool { return false }}
	var writerLSNs []pg.LSN
	err = w.queryRecords(required.TableID, func(ctx context.Context, conn *pgx.Conn) (err error) {
		if isRemoved, err = policy.CanRemoveRows(ctx, conn, table, required.RemovedRows); isRemoved {
			writerLSNs, err = w.Store.ListPreparedWriters(ctx, table.OID)
		}
		return err
	})
	if !isRemoved || err != nil {
		return false, err
	}
	if len(writerLSNs) > 0 { // they have the rows of the earlier filter; the sequencer has prepared its deferred ones
		return false, &order.LockConflict{BlockingLSNs: writerLSNs, HasDDL: true, Cause: describeLockConflict(w, nil, writerLSNs[0])}
	}
	if err = w.sendPart(); err != nil {
		return false, err
	}
	w.logger.Info("deleting the rows outside a narrower row filter", "table", sessionerror.ToUTF8(w.info.Encoding, required.Table.String()))
	w.queueTableSQL(table, policy.GetRemovalSQL(table, required.RemovedRows))
	w.Store.ID.QueueTableCopy(w.writer.Conn, table.Source.OID, w.header.EndLSN)
	return true, nil
}
