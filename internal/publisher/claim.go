package publisher

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/publisher/slot"
)

// Claim is the row of pgfanout.bootstrap, which names the one relay that loads the catalog. The
// change logs of all relays descend from that bootstrap.
type Claim struct {
	BootstrapID int64 // a random identifier of the bootstrap; 0 before the first
	Relay       string
	// IsComplete is written after the catalog was read. A promoted standby that has it therefore has
	// every transaction of the bootstrap's snapshot.
	IsComplete     bool
	IsRelayRunning bool
}

// ErrClaimChanged reports that another relay has replaced the claim.
var ErrClaimChanged = errors.New("another relay has claimed the bootstrap")

// ReadClaim returns the current claim.
func ReadClaim(ctx context.Context, conn *pgx.Conn) (Claim, error) {
	const query = `
		SELECT version, lineage, relay, is_complete, EXISTS (SELECT FROM pgfanout.relays WHERE name = relay AND seen_at >= now() - $1::interval)
		FROM pgfanout.bootstrap`
	var claim Claim
	var version int
	if err := conn.QueryRow(ctx, query, relayLease).Scan(&version, &claim.BootstrapID, &claim.Relay, &claim.IsComplete, &claim.IsRelayRunning); err != nil {
		return Claim{}, fmt.Errorf("read pgfanout.bootstrap: %w", err)
	}
	if version != tablesVersion {
		return Claim{}, fmt.Errorf("the schema pgfanout on the publisher has version %d, expected %d; run the pgfanout release that created it", version, tablesVersion)
	}
	return claim, nil
}

// ReplaceClaim stores next if the claim still equals previous. In the same transaction it marks
// every slot that needs log as lost, because the log of a new bootstrap omits earlier transactions.
// An empty lostReason keeps the slots, for a bootstrap that continues the log.
func ReplaceClaim(ctx context.Context, conn *pgx.Conn, previous, next Claim, lostReason string) error {
	const query = `
		WITH claimed AS (
			UPDATE pgfanout.bootstrap SET lineage = $3, relay = $4, is_complete = $5 WHERE lineage = $1 AND is_complete = $2 RETURNING 1
		), lost AS (
			UPDATE pgfanout.slots SET state = $6, lost_reason = $7, lost_lsn = restart_lsn
			WHERE $7 <> '' AND state <> $6 AND restart_lsn <> '0/0' AND EXISTS (SELECT FROM claimed)
		)
		SELECT EXISTS (SELECT FROM claimed)`
	var isReplaced bool
	err := conn.QueryRow(ctx, query, previous.BootstrapID, previous.IsComplete, next.BootstrapID, next.Relay, next.IsComplete,
		string(slot.StateLost), lostReason).Scan(&isReplaced)
	if err != nil {
		return fmt.Errorf("write pgfanout.bootstrap: %w", err)
	}
	if !isReplaced {
		return ErrClaimChanged
	}
	return nil
}
