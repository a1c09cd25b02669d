package hosts

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/publisher"
)

// removalTimeout bounds the delay of a relay's restart.
const removalTimeout = 2 * time.Second

// DropRemovedSlots drops the relay's physical slot on each reachable standby that dsn no longer lists. It follows Run. Every host of
// dsn must answer, since it may be a mistake, or another address of that standby.
func (m *Monitor) DropRemovedSlots(ctx context.Context, dsn string) error {
	hosts, err := publisher.ParseHosts(dsn)
	removed := slices.DeleteFunc(slices.Clone(m.watchers), func(w *watcher) bool {
		return w.err != nil || w.status.IsPrimary || slices.ContainsFunc(hosts, func(host *publisher.Host) bool { return host.String() == w.host.String() })
	})
	if err != nil || len(removed) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	isListed := map[pg.Timestamp]bool{} // by the start time of a server
	for _, host := range hosts {
		err := m.visitHost(ctx, host, func(_ *pgx.Conn, status publisher.HostStatus) error {
			isListed[status.StartTime] = true
			return nil
		})
		if err != nil {
			return err
		}
	}
	for _, w := range removed {
		err = errors.Join(err, m.visitHost(ctx, w.host, func(conn *pgx.Conn, status publisher.HostStatus) error {
			if status.IsPrimary || isListed[status.StartTime] {
				return nil
			}
			m.options.Logger.Info("dropping the physical slot of a standby that publisher.dsn no longer lists", "host", w.host.String())
			return w.getSlot(status).Drop(ctx, conn)
		}))
	}
	return err
}

func (m *Monitor) visitHost(ctx context.Context, host *publisher.Host, visit func(*pgx.Conn, publisher.HostStatus) error) error {
	conn, err := host.Connect(ctx, nil)
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	status, err := publisher.ReadHostStatus(ctx, conn)
	if err == nil {
		err = m.options.CheckStatus(status)
	}
	if err != nil {
		return err
	}
	return visit(conn, status)
}
