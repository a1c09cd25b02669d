package store

import (
	"context"
	"fmt"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/base/pg"
)

// Consents is what an operator permits the pending resync of all tables. They end when its copy commits.
type Consents struct {
	PairsByKey      bool // see GetPairingConsentSQL
	RemovesKeptRows bool // see GetRemovalConsentSQL
}

// GetPairingConsentSQL returns the statement with which an operator lets the pending resync pair rows by their present keys.
func (id ID) GetPairingConsentSQL() string {
	return fmt.Sprintf("INSERT INTO pgfanout.pairing_consents VALUES (%d) ON CONFLICT DO NOTHING", id)
}

// GetRemovalConsentSQL returns the statement with which an operator lets the pending resync remove the kept rows of table,
// or of all tables if that is 0.
func (id ID) GetRemovalConsentSQL(table pg.OID) string {
	return fmt.Sprintf("INSERT INTO pgfanout.removal_consents VALUES (%d, %d::oid) ON CONFLICT DO NOTHING", id, table)
}

func (id ID) getConsentResetSQL() string {
	return fmt.Sprintf("WITH pairing AS (DELETE FROM pgfanout.pairing_consents WHERE subscription_id = %d) DELETE FROM pgfanout.removal_consents WHERE subscription_id = %[1]d", id)
}

// QueueConsentReset queues the statement that withdraws all Consents.
func (id ID) QueueConsentReset(conn *pipeline.Conn) { conn.Queue(id.getConsentResetSQL()) }

// SetConsents replaces those for an earlier resync, whose copy has not committed.
func (s *Store) SetConsents(ctx context.Context, consents Consents) error {
	sql := s.ID.getConsentResetSQL()
	if consents.PairsByKey {
		sql += "; " + s.ID.GetPairingConsentSQL()
	}
	if consents.RemovesKeptRows {
		sql += "; " + s.ID.GetRemovalConsentSQL(0)
	}
	_, err := s.Conn.Exec(ctx, sql)
	return err
}
