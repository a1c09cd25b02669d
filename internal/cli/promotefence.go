package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/writefence"
	"pgfanout/internal/config"
	"pgfanout/internal/publication"
)

const (
	// quietPeriod is the time without a transaction of the slice that precedes the write fence. It keeps a mistaken
	// promote from rejecting the writes of a running application.
	quietPeriod = 3 * time.Second
	// fenceRemovalTimeout limits the wait for the readers and writers of a write fence's tables.
	fenceRemovalTimeout = 10 * time.Second
)

// waitWhileStreaming awaits the quiet period before the applier is stopped, and before the schema and the sequences are read.
func (p *promotion) waitWhileStreaming(ctx context.Context) error {
	if p.publisher == nil {
		return nil
	}
	conn, err := p.publisher.ConnectSubscriber(ctx, p.subscription)
	if err != nil {
		return p.tolerateIf(p.isForced, err)
	}
	inspected, err := admin.Inspect(ctx, conn, p.subscription.Name)
	sqlconn.Close(conn)
	if inspected == nil {
		return p.tolerateIf(p.isForced, err)
	}
	return p.waitForQuietPeriod(ctx, inspected.State)
}

// waitForQuietPeriod returns when the last transaction in state is as old as quietPeriod, by the publisher's clock.
func (p *promotion) waitForQuietPeriod(ctx context.Context, state *order.State) error {
	var now time.Time
	if err := p.publisher.Conn.QueryRow(ctx, "SELECT pg_catalog.clock_timestamp()").Scan(&now); err != nil {
		return err
	}
	return task.Sleep(ctx, quietPeriod-min(max(0, now.Sub(state.Position.Anchor.Time.ToTime())), quietPeriod))
}

func (p *promotion) planWriteFence(ctx context.Context) (*writefence.Plan, error) {
	names, err := publication.EncodeNames(p.publisher.State, p.subscription.Publications)
	if err != nil {
		return nil, err
	}
	state := publication.ViewState(p.publisher.State, names, p.subscription.KeepsPartitions())
	return writefence.NewPlan(ctx, p.publisher.Conn, writefence.Name(p.subscription.Name), state, names)
}

func (p *promotion) printWriteFence(ctx context.Context) (err error) {
	if p.publisher, err = published.OpenPublisher(ctx, p.collector.Config); err != nil {
		return err
	}
	plan, err := p.planWriteFence(ctx)
	if err == nil {
		p.printf("SET client_encoding = 'UTF8';\n%s", p.publisher.DecodeText(plan.FormatScript()))
	}
	return err
}

// fencePublisher returns nil once the publisher rejects writes of the slice, and has none after state's position.
// Otherwise it removes what it has created.
func (p *promotion) fencePublisher(ctx context.Context, state *order.State) error {
	plan, err := p.planWriteFence(ctx)
	if err != nil {
		return err
	}
	if isInstalled, err := plan.IsInstalled(ctx, p.publisher.Conn); err != nil {
		return err
	} else if isInstalled { // but possibly only since the last check
		return p.checkLaterTransactions(ctx, state)
	}
	switch err = plan.Install(ctx, p.publisher.Conn, p.timeout); {
	case errors.Is(err, writefence.ErrNotPermitted):
		return fmt.Errorf("the publisher has no write fence, and %w; as a superuser, run the SQL that `pgfanout promote %s --print-fence` prints "+
			"on the publisher, and repeat the command", err, p.subscription.Name)
	case err != nil:
		err = fmt.Errorf("create the write fence: %s", p.publisher.DecodeText(err.Error()))
	default:
		err = p.checkLaterTransactions(ctx, state)
	}
	if err != nil { // an interrupt has closed the connection
		return errors.Join(err, removeWriteFence(context.WithoutCancel(ctx), p.collector.Config, p.subscription.Name))
	}
	return nil
}

func removeWriteFence(ctx context.Context, cfg *config.Config, subscriptionName string) error {
	name := writefence.Name(subscriptionName)
	conn, err := published.Connect(ctx, cfg)
	if err != nil {
		return fmt.Errorf("the publisher may have a write fence: %w\nto remove it, run on the publisher: %s", err, name.GetDropSQL())
	}
	defer sqlconn.Close(conn)
	return name.Remove(ctx, conn, fenceRemovalTimeout)
}
