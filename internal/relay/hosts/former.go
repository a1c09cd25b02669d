package hosts

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// primaryAbsenceTimeout is the time without a primary after which a former one counts as its replacement.
const primaryAbsenceTimeout = 5 * time.Second

// FormerPrimaryError reports a host that accepts writes, although another primary has replaced it.
type FormerPrimaryError struct {
	Primary
}

func (e *FormerPrimaryError) Error() string {
	return fmt.Sprintf("it is a former primary on %s, which lacks the commits of its successor", e.Status.GetRank())
}

// FindFormerPrimary returns the reachable former primary with the highest rank, if no other primary has
// been reachable for primaryAbsenceTimeout. Otherwise it returns nil.
func (m *Monitor) FindFormerPrimary() *FormerPrimaryError {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if min(time.Since(m.lastPrimary.ObservedAt), time.Since(m.createdAt)) < primaryAbsenceTimeout {
		return nil
	}
	var latest *FormerPrimaryError
	for _, w := range m.watchers {
		former, isFormer := errors.AsType[*FormerPrimaryError](w.err)
		switch {
		case w.isPrimary():
			return nil
		case isFormer && (latest == nil || former.Status.GetRank().IsAbove(latest.Status.GetRank())):
			latest = former
		}
	}
	return latest
}

// UseFormerPrimary is UsePrimary for a primary that the relay need not follow. It fails if that server has restarted.
func (m *Monitor) UseFormerPrimary(ctx context.Context, former Primary, operation func(context.Context, *pgx.Conn) error) error {
	return m.control.runOperation(ctx, former.Host, func(ctx context.Context, conn *pgx.Conn) error {
		if err := m.control.checkIncarnation(ctx, conn, former); err != nil {
			return err
		}
		return operation(ctx, conn)
	})
}
