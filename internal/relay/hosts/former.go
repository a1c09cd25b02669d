package hosts

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/publisher"
)

// primaryAbsenceTimeout is the time without a primary after which a former one counts as its replacement.
const primaryAbsenceTimeout = 5 * time.Second

// FormerPrimaryError reports a host that accepts writes, although another primary has replaced it.
type FormerPrimaryError struct {
	Host        string
	Incarnation pg.Incarnation
	host        *publisher.Host
}

func (e *FormerPrimaryError) Error() string {
	return fmt.Sprintf("it is a former primary on timeline %d, which lacks the commits of its successor", e.Incarnation.Timeline)
}

// FindFormerPrimary returns the reachable former primary with the highest timeline, if no other primary has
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
		case isFormer && (latest == nil || former.Incarnation.Timeline > latest.Incarnation.Timeline):
			latest = former
		}
	}
	return latest
}

// UseFormerPrimary is UsePrimary for a result of FindFormerPrimary, which the relay does not follow.
func (m *Monitor) UseFormerPrimary(ctx context.Context, former *FormerPrimaryError, operation func(context.Context, *pgx.Conn) error) error {
	return m.control.runOperation(ctx, former.host, operation)
}
