package coordinator

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
)

const fenceSetup = `CREATE TABLE IF NOT EXISTS coordinator_runs (log_id text PRIMARY KEY, run text NOT NULL);`

// errSuperseded reports that a later run with the same decision log, or a copy of it, has claimed the ledger.
var errSuperseded = errors.New("another coordinator has started with a copy of --data-directory")

// fence admits only the latest run of a decision log to the ledger. A run stores its name there, and then
// terminates the backends of other runs, whose new connections fail checkConnection.
type fence struct {
	logID, run string
	fail       func(error)
	isClaimed  atomic.Bool
}

// claimLedger stores the name of this run, unless an earlier call has.
func (f *fence) claimLedger(ctx context.Context, conn *pgx.Conn) error {
	if f.isClaimed.Load() {
		return nil
	}
	err := executeDurably(ctx, conn, "INSERT INTO coordinator_runs VALUES ($1, $2) ON CONFLICT (log_id) DO UPDATE SET run = $2", f.logID, f.run)
	f.isClaimed.Store(err == nil)
	return err
}

// checkConnection ends this run if another has claimed the ledger.
func (f *fence) checkConnection(ctx context.Context, conn *pgx.Conn) error {
	if !f.isClaimed.Load() {
		return nil
	}
	var run string
	err := conn.QueryRow(ctx, "SELECT run FROM coordinator_runs WHERE log_id = $1", f.logID).Scan(&run)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		err = fmt.Errorf("%w: the ledger has lost the row of run %s in coordinator_runs: start the coordinator again", errSetup, f.run)
	case err == nil && run != f.run:
		err = fmt.Errorf("%w: expected run %s in the ledger's coordinator_runs, actual %s", errSuperseded, f.run, run)
	default:
		return err
	}
	f.fail(err)
	return err
}
