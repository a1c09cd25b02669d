package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/internal/apply"
	"pgfanout/internal/apply/sequences"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/status"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

const promotePollInterval = 50 * time.Millisecond

// promotion is one run of `pgfanout promote`.
type promotion struct {
	*application
	timeout      time.Duration
	isForced     bool
	subscription *config.Subscription
	collector    *status.Collector
}

func (a *application) newPromoteCommand() *cobra.Command {
	p := &promotion{application: a}
	command := &cobra.Command{
		Use:   "promote NAME",
		Short: "Make a subscriber ready to take writes, and end its subscription",
		Long: `Make a subscriber ready to take writes. Stop the publisher's writers first, and leave the applier running.

promote waits for the publisher's last commit, advances the sequences of the replicated columns, and
ends the subscription as drop does. If the publisher is unreachable, it waits for the last commit that a
relay has. It refuses while a prepared transaction is in doubt.`,
		Example: "  pgfanout promote analytics",
		Args:    requireName("subscription"), ValidArgsFunction: a.completeNames(listSubscriptionNames),
		RunE: a.runWithSubscription(func(ctx context.Context, cfg *config.Config, subscription *config.Subscription) (err error) {
			p.subscription = subscription
			p.collector, err = newCollector(cfg, []string{subscription.Name})
			if err != nil {
				return err
			}
			defer p.collector.Relays.Close()
			return p.promoteSubscriber(ctx)
		}),
	}
	command.Flags().DurationVar(&p.timeout, "timeout", time.Minute, "the limit for the wait until the subscriber has the last commit")
	command.Flags().BoolVar(&p.isForced, "force", false, "continue after the timeout without the missing commits, and roll back the transactions in doubt")
	return command
}

func (p *promotion) promoteSubscriber(ctx context.Context) error {
	isPublisherReachable, err := p.waitForLastCommit(ctx)
	if err := p.tolerateIf(p.isForced, err); err != nil {
		return err
	}
	released, err := startRelease(ctx, p.collector.Relays, p.subscription)
	if err != nil {
		return err
	}
	defer released.Close()
	if err := released.requireVerdicts(); err != nil && !p.isForced {
		return err
	}
	if err := p.advanceSequences(ctx, released, isPublisherReachable); err != nil {
		return fmt.Errorf("advance the sequences: %w", err)
	}
	err = p.endSubscription(ctx, released)
	if err := p.tolerateIf(errors.Is(err, errSlotRemains), err); err != nil {
		return err
	}
	p.printf("promoted %s at %s; it is ready for writes\n", p.subscription.Name, released.State.Position.LSN)
	return nil
}

// tolerateIf prints err as a warning instead of returning it, if isTolerated.
func (p *promotion) tolerateIf(isTolerated bool, err error) error {
	if err == nil || !isTolerated {
		return err
	}
	p.printf("warning: %v\n", err)
	return nil
}

func (p *promotion) waitForLastCommit(ctx context.Context) (isPublisherReachable bool, err error) {
	cfg := p.collector.Config
	if err := cfg.RequirePublisherDSN(); err != nil {
		return false, err
	}
	conn, err := published.Connect(ctx, cfg)
	if err != nil {
		p.printf("warning: the publisher is unreachable, so the subscriber lacks any commit that no relay has received: %v\n", err)
		return false, p.waitForChangeLog(ctx)
	}
	defer sqlconn.Close(conn)
	lsn, err := published.ReadCurrentLSN(ctx, conn)
	if err != nil {
		return true, err
	}
	return true, waitForLSN(ctx, p.collector, lsn, p.timeout)
}

// waitForChangeLog waits until the subscriber has all entries of every relay.
func (p *promotion) waitForChangeLog(ctx context.Context) (err error) {
	task.Poll(ctx, promotePollInterval, p.timeout, func() bool {
		err = p.checkChangeLogApplied(ctx)
		return err == nil
	})
	return err
}

func (p *promotion) checkChangeLogApplied(ctx context.Context) error {
	statuses, errs := p.collector.Relays.GetStatuses(ctx)
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("a relay may have further commits: %w", err)
	}
	var endLSN pg.LSN
	for _, current := range statuses {
		if current.Relay.State == protocol.RelayStreaming || current.Relay.EndLSN == 0 {
			return fmt.Errorf("relay %s is %s, so the end of its change log is not final", current.Relay.Name, current.Relay.State)
		}
		endLSN = max(endLSN, current.Relay.EndLSN)
	}
	progress, err := apply.ReadProgress(ctx, p.subscription)
	if err != nil {
		return err
	}
	current := p.collector.Collect(ctx).GetSubscription(p.subscription.Name)
	if progress.NeedsCopy || progress.AppliedLSN < endLSN || current.State == protocol.StateLost {
		return fmt.Errorf("the subscriber lacks rows: its position is %s, and the change log ends at %s; %s", progress.AppliedLSN, endLSN, current.DescribeState())
	}
	return nil
}

func (p *promotion) advanceSequences(ctx context.Context, released *release, isPublisherReachable bool) error {
	conn := released.Store.Conn
	if err := sqlconn.SetEncoding(ctx, conn, "UTF8"); err != nil {
		return err
	}
	columns, err := sequences.ListColumns(ctx, conn, released.Store.ID)
	if err != nil {
		return err
	}
	if isPublisherReachable && len(columns) > 0 {
		err := p.collector.Relays.CallAny(func(client *protocol.Client) error {
			values, err := client.GetSequences(ctx, p.subscription.Name)
			return errors.Join(err, sequences.FollowPublisher(ctx, conn, columns, values))
		})
		if err := p.tolerateIf(p.isForced, err); err != nil {
			return err
		}
	}
	if err := sequences.PassStoredValues(ctx, conn, columns); err != nil {
		return err
	}
	return sqlconn.SetEncoding(ctx, conn, released.State.Encoding)
}
