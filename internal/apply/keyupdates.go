package apply

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
)

// A resync pairs rows that are equal in all published columns, unless the log that it skips shows that they may have exchanged
// their keys. The command scans that log before it releases the slot, and the applier continues before each snapshot.

// RecordKeyUpdates precedes the reset of the slot.
func (m *Maintenance) RecordKeyUpdates(ctx context.Context, client *protocol.Client, subscription string) error {
	if m.State.Generation == 0 {
		return nil
	}
	if hasLocalColumns, err := m.Store.HasLocalColumns(ctx); !hasLocalColumns {
		return err
	}
	return recordKeyUpdates(ctx, client, subscription, m.Store.ID, m.Store.Conn, m.State.GetRestartLSN(nil))
}

// continueKeyScan does nothing unless RecordKeyUpdates has begun a scan.
func (s *stagingLoader) continueKeyScan(conn *pgx.Conn) error {
	lsn, err := s.store.ID.ReadKeyScanLSN(s.ctx, conn)
	if lsn == 0 {
		return err
	}
	return recordKeyUpdates(s.ctx, s.relay.getClient(), s.subscription.Name, s.store.ID, conn, lsn)
}

func recordKeyUpdates(ctx context.Context, client *protocol.Client, subscription string, id store.ID, conn *pgx.Conn, lsn pg.LSN) error {
	updates, err := client.ScanKeyUpdates(ctx, subscription, lsn)
	if err != nil {
		return err
	}
	return id.AddKeyUpdates(ctx, conn, updates.ScannedLSN, updates.TableOIDs)
}
