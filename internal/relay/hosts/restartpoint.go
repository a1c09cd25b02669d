package hosts

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/pg"
	"pgfanout/internal/publisher"
)

// GetStandbyRedoLSN returns the lowest RedoLSN of the hosts other than primary, or the maximum LSN
// if there is none. Until its first checkpoint, a promoted standby logs no image of a page that was
// last changed after its RedoLSN.
func (m *Monitor) GetStandbyRedoLSN(primary Primary) pg.LSN {
	redoLSN := pg.LSN(math.MaxUint64)
	for _, standby := range m.ListStandbys(primary) {
		redoLSN = min(redoLSN, standby.RedoLSN)
	}
	return redoLSN
}

// RequestRestartpoints advances the RedoLSN of each standby to startLSN, below which the relay has
// no page images. A failure is only logged, because the standby's next restartpoint has the same effect.
func (m *Monitor) RequestRestartpoints(ctx context.Context, primary Primary, startLSN pg.LSN) {
	for _, w := range m.watchers {
		if w.host == primary.Host {
			continue
		}
		connection := newConnection()
		err := connection.runOperation(ctx, w.host, func(ctx context.Context, conn *pgx.Conn) error { return requestRestartpoint(ctx, conn, startLSN) })
		if connection.close(); err != nil && !errors.Is(err, context.Canceled) {
			m.options.Logger.Warn("until this standby's next restartpoint, DDL just after its promotion can lose all slots; "+
				"run CHECKPOINT on it", "host", w.host.String(), "error", err)
		}
	}
}

func requestRestartpoint(ctx context.Context, conn *pgx.Conn, startLSN pg.LSN) error {
	status, err := publisher.ReadHostStatus(ctx, conn)
	if err != nil || status.IsPrimary || status.RedoLSN >= startLSN {
		return err
	}
	if _, err = conn.Exec(ctx, "CHECKPOINT"); err != nil {
		return err
	}
	if status, err = publisher.ReadHostStatus(ctx, conn); err == nil && status.RedoLSN < startLSN {
		err = fmt.Errorf("the standby has not replayed the checkpoint with redo LSN %s", startLSN)
	}
	return err
}
