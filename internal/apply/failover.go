package apply

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
)

// promotionCheckInterval is the interval at which the hosts of a subscriber's DSN are compared.
const promotionCheckInterval = 3 * time.Second

// subscriberTimeline is the highest timeline on which an applier has found its subscriber. It stays 0 if
// the DSN has one host, which a restore may move to any timeline.
type subscriberTimeline pg.TimelineID

// checkConnection refuses a former primary, which is chosen only while its successor is unreachable.
func (t *subscriberTimeline) checkConnection(conn *pgx.Conn) error {
	actual := subscriberTimeline(sqlconn.GetTimeline(conn))
	if actual < *t {
		return fmt.Errorf("the subscriber's primary on timeline %d is unreachable, and host %s port %d is a former primary on timeline %d",
			*t, conn.Config().Host, conn.Config().Port, actual)
	}
	*t = actual
	return nil
}

// watchPromotions returns errRestart once another host of the subscriber has been promoted, or nil when
// ctx is done. The former primary may still accept the session's writes.
func (t subscriberTimeline) watchPromotions(ctx context.Context, subscription *config.Subscription) error {
	for t != 0 && task.Sleep(ctx, promotionCheckInterval) == nil {
		conn, err := connectSubscriber(ctx, subscription)
		if err != nil {
			continue // the session's own connections detect a failure of its host
		}
		isPromoted := subscriberTimeline(sqlconn.GetTimeline(conn)) > t
		sqlconn.Close(conn)
		if isPromoted {
			return errRestart
		}
	}
	return nil
}
