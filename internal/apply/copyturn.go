package apply

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/task"
	"pgfanout/internal/protocol"
)

const (
	// turnPollInterval applies near the head of the queue, and turnRetryInterval elsewhere and after a failure.
	turnPollInterval  = 100 * time.Millisecond
	turnRetryInterval = time.Second
)

// waitForCopyTurn delays a session that starts or continues a first copy until the relay's queue admits it. The turn lasts
// until a session finds a position or fails. Errors of the subscriber and refusals are left to the session, which explains them.
func (a *applier) waitForCopyTurn(ctx context.Context, conn *pgx.Conn) error {
	if len(a.config.Subscriptions) <= protocol.MaxFirstCopyCount {
		return nil
	}
	queryContext, cancel := context.WithTimeout(ctx, connection.ControlTimeout)
	defer cancel()
	state, _, err := store.InspectPosition(queryContext, conn, a.subscription.Name)
	needsTurn := err == nil && state.Generation == 0
	if a.statusTracker.NeedsCopyTurn.Store(needsTurn); !needsTurn {
		return nil
	}
	a.statusTracker.Startup.FinishSteps()
	defer a.statusTracker.Startup.EnterStep(a.logger, status.StepRecovery)
	defer a.statusTracker.CopyQueuePosition.Store(0)
	failures := task.NewFailureLog(a.logger, "request the turn of the first copy")
	for {
		receipt, err := a.relay.SendReport(ctx)
		if _, isRefusal := errors.AsType[*protocol.Error](err); isRefusal || err == nil && receipt.CopyQueuePosition == 0 {
			return nil
		}
		failures.Record(err)
		a.statusTracker.CopyQueuePosition.Store(int64(receipt.CopyQueuePosition))
		interval := turnRetryInterval
		if err != nil {
			a.switchRelay()
		} else if receipt.CopyQueuePosition <= protocol.MaxFirstCopyCount {
			interval = turnPollInterval
		}
		if err := task.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}
