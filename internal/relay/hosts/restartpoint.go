package hosts

import (
	"context"
	"math"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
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

// ListOtherHosts returns the hosts other than primary.
func (m *Monitor) ListOtherHosts(primary Primary) (others []*publisher.Host) {
	for _, w := range m.watchers {
		if w.host != primary.Host {
			others = append(others, w.host)
		}
	}
	return others
}

// ReadStatus reads the current status of a host on a new connection.
func ReadStatus(ctx context.Context, host *publisher.Host) (status publisher.HostStatus, err error) {
	connection := newConnection()
	defer connection.close()
	err = connection.runOperation(ctx, host, func(ctx context.Context, conn *pgx.Conn) error {
		status, err = publisher.ReadHostStatus(ctx, conn)
		return err
	})
	return status, err
}
