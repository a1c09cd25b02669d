package store

import (
	"context"
	"fmt"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/base/pg"
)

// Consents is what an operator permits the pending resync of all tables. They end when its copy commits.
type Confirmations struct {
	PairsByKey      bool // see GetPairingConfirmationSQL
	RemovesKeptRows bool // see GetRemovalConfirmationSQL
}

// GetPairingConfirmationSQL returns the statement with which an operator lets the pending resync pair rows by their present keys.
func (id ID) GetPairingConfirmationSQL() string {
	return fmt.Sprintf("INSERT INTO pgfanout.pairing_consents VALUES (%d) ON CONFLICT DO NOTHING", id)
}

// GetRemovalConfirmationSQL returns the statement with which an operator lets the pending resync remove the kept rows of table,
// or of all tables if that is 0.
func (id ID) GetRemovalConfirmationSQL(table pg.OID) string {
	return fmt.Sprintf("INSERT INTO pgfanout.removal_consents VALUES (%d, %d::oid) ON CONFLICT DO NOTHING", id, table)
}

func (id ID) getConfirmationResetSQL() string {
	return fmt.Sprintf("WITH pairing AS (DELETE FROM pgfanout.pairing_consents WHERE subscription_id = %d) DELETE FROM pgfanout.removal_consents WHERE subscription_id = %[1]d", id)
}

// QueueConfirmationReset queues the statement that withdraws all Consents.
func (id ID) QueueConfirmationReset(conn *pipeline.Conn) { conn.Queue(id.getConfirmationResetSQL()) }

// SetConfirmations replaces those for an earlier resync, whose copy has not committed.
func (s *Store) SetConfirmations(ctx context.Context, consents Confirmations) error {
	sql := s.ID.getConfirmationResetSQL()
	if consents.PairsByKey {
		sql += "; " + s.ID.GetPairingConfirmationSQL()
	}
	if consents.RemovesKeptRows {
		sql += "; " + s.ID.GetRemovalConfirmationSQL(0)
	}
	_, err := s.Conn.Exec(ctx, sql)
	return err
}
