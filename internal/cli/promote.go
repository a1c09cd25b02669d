package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/apply/failover"
	"pgfanout/internal/apply/sequences"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/schemadiff"
	"pgfanout/internal/cli/status"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// maxListedDifferenceCount limits the differences that a refusal names.
const maxListedDifferenceCount = 20

// promotion is one run of `pgfanout promote`. cutover.go has its checks of the rows, and promotefence.go its write fence.
type promotion struct {
	console
	timeout                 time.Duration
	isForced, ignoresSchema bool
	printsFence             bool
	subscription            *config.Subscription
	collector               *status.Collector

	publisher         *published.Publisher // nil if it is unreachable
	hasIgnoredProblem bool
	sequenceValues    map[pg.OID]*int64 // see schemadiff.Result
}

func (a *application) newPromoteCommand() *cobra.Command {
	p := &promotion{console: a.console}
	command := &cobra.Command{
		Use:   "promote NAME",
		Short: "Make a subscriber ready to take writes, and end its subscription",
		Long: `Make a subscriber ready to take writes. Stop the publisher's writers first, and leave the applier running.

promote waits for the publisher's last commit, advances the sequences, and ends the subscription. If the
publisher is unreachable, it waits for the last commit that a relay has. It refuses, and the subscription
continues, while rows are missing, the publisher still writes the slice, a prepared transaction is in doubt,
or verify --schema finds a difference that affects writes.

After 3 s without a commit, promote creates a write fence on the publisher: triggers that reject every
later write of the slice. If the publisher's role does not own the tables, a superuser must run the SQL
of --print-fence first. resync --force and uninstall remove the fence.`,
		Example: "  pgfanout verify analytics --schema\n  pgfanout promote analytics",
		Args:    requireName("subscription"), ValidArgsFunction: a.completeNames(listSubscriptionNames),
		RunE: a.runOnSubscriber(func(ctx context.Context, cfg *config.Config, subscription *config.Subscription) (err error) {
			p.subscription = subscription
			p.ignoresSchema = p.ignoresSchema || p.isForced
			p.collector, err = newCollector(cfg, []string{subscription.Name})
			if err != nil {
				return err
			}
			defer p.collector.Relays.Close()
			defer func() {
				if p.publisher != nil {
					p.publisher.Close(ctx)
				}
			}()
			if p.printsFence {
				return p.printWriteFence(ctx)
			}
			return p.promoteSubscriber(ctx)
		}),
	}
	command.Flags().DurationVar(&p.timeout, "timeout", time.Minute, "the limit for each wait: for the last commit, for open writers, and for the locks of the write fence")
	command.Flags().BoolVar(&p.ignoresSchema, "ignore-schema", false, "continue although the schema differs or a sequence cannot be advanced")
	command.Flags().BoolVar(&p.isForced, "force", false, "as --ignore-schema; also continue without the missing rows, roll back the transactions in doubt, and create no write fence")
	command.Flags().BoolVar(&p.printsFence, "print-fence", false, "only print the SQL that creates the write fence on the publisher")
	return command
}

func (p *promotion) promoteSubscriber(ctx context.Context) error {
	_, err := admin.ReadProgress(ctx, p.subscription)
	wasPromoted := failure.HasCode(err, failure.CodePromoted) // by a run that may have been interrupted
	if !wasPromoted {
		if err := p.tolerateIf(p.isForced, failover.RequireAllHosts(ctx, p.subscription)); err != nil {
			return err
		}
		if err := p.tolerateIf(p.isForced, p.waitForLastCommit(ctx)); err != nil {
			return err
		}
		if err := p.waitWhileStreaming(ctx); err != nil {
			return err
		}
	}
	released, err := startRelease(ctx, p.collector.Relays, p.subscription)
	if err != nil {
		return err
	}
	defer released.Close()
	if !wasPromoted {
		if err := p.prepareSubscriber(ctx, released); err != nil {
			return err
		}
	}
	// Only a forced promotion gets here with a transaction to commit.
	_ = p.tolerateIf(true, released.orderCommits(ctx, p.subscription.Publications))
	if err := endSubscription(ctx, p.console, released); errors.Is(err, errSlotRemains) {
		p.printf("warning: %v\n", err)
	} else if err != nil {
		return err
	}
	switch lsn := released.State.Position.LSN; {
	case wasPromoted:
		p.printf("%s was already promoted\n", p.subscription.Name)
	case p.hasIgnoredProblem:
		p.printf("promoted %s at %s despite the warnings above\n", p.subscription.Name, lsn)
	case p.publisher == nil:
		p.printf("promoted %s at %s; its defaults, sequences and constraints could not be compared with the publisher's, and the publisher has no write fence\n", p.subscription.Name, lsn)
	case p.isForced:
		p.printf("promoted %s at %s; it is ready for writes, but --force has created no write fence, and no later commit of the publisher arrives\n", p.subscription.Name, lsn)
	default:
		p.printf("promoted %s at %s; it is ready for writes, and the publisher rejects writes of its slice\n", p.subscription.Name, lsn)
	}
	return nil
}

// prepareSubscriber records the promotion unless it refuses.
func (p *promotion) prepareSubscriber(ctx context.Context, released *release) error {
	if err := p.tolerateIf(p.isForced, p.checkRows(ctx, released)); err != nil {
		return err
	}
	if err := released.requireVerdicts(); err != nil && !p.isForced {
		return err
	}
	if err := p.reportSkips(ctx, released.Store); err != nil {
		return err
	}
	conn := released.Store.Conn
	if err := sqlconn.SetEncoding(ctx, conn, "UTF8"); err != nil {
		return err
	}
	if err := p.tolerateIf(p.ignoresSchema, p.checkSchema(ctx, released.Store)); err != nil {
		return fmt.Errorf("%w\nthe subscription continues; pass --ignore-schema to promote it as it is", err)
	}
	if err := p.tolerateIf(p.ignoresSchema, p.advanceSequences(ctx, released.Store)); err != nil {
		return fmt.Errorf("advance the sequences: %w", err)
	}
	if err := sqlconn.SetEncoding(ctx, conn, released.State.Encoding); err != nil {
		return err
	}
	if err := p.tolerateIf(p.isForced, p.checkWriters(ctx, released)); err != nil {
		return err
	}
	if p.publisher != nil && !p.isForced {
		if err := p.fencePublisher(ctx, released.State); err != nil {
			return err
		}
	}
	return released.Store.SetPromoted(ctx, released.State.Position.LSN)
}

// reportSkips only warns, because the operator has chosen each skip, and may have corrected its rows.
func (p *promotion) reportSkips(ctx context.Context, subscriberStore *store.Store) error {
	lsns, err := subscriberStore.ListSkips(ctx)
	if len(lsns) > 0 {
		p.printf("warning: %v\n", newListError("the subscriber has skipped the transactions at", lsns,
			"it lacks their changes, unless the rows were repaired or copied since; the table pgfanout.skips has the causes"))
	}
	return err
}

// tolerateIf prints err as a warning instead of returning it, if isTolerated.
func (p *promotion) tolerateIf(isTolerated bool, err error) error {
	if err == nil || !isTolerated {
		return err
	}
	p.hasIgnoredProblem = true
	p.printf("warning: %v\n", err)
	return nil
}

func (p *promotion) checkSchema(ctx context.Context, subscriberStore *store.Store) error {
	if p.publisher == nil {
		createdTables, err := subscriberStore.ListCreatedTables(ctx)
		if err != nil {
			return err
		}
		descriptions, err := schemadiff.ListSuspectObjects(ctx, subscriberStore.Conn, createdTables)
		return errors.Join(err, newListError("the schema cannot be compared with the publisher's, and writes may fail or reuse keys", descriptions,
			"add the defaults and constraints that the application needs, and call setval for those sequences"))
	}
	result, err := compareSchema(ctx, p.collector.Config, p.subscription)
	if err != nil {
		return err
	}
	p.sequenceValues = result.SequenceValues
	var descriptions []string
	for _, difference := range result.Differences {
		if difference.AffectsWrites {
			descriptions = append(descriptions, difference.Description)
		}
	}
	remedy := fmt.Sprintf("`pgfanout verify %s --schema` prints the SQL", p.subscription.Name)
	if len(descriptions) == 0 && len(result.Differences) > 0 {
		p.printf("warning: %d schema differences, such as missing indexes, do not affect writes; %s\n", len(result.Differences), remedy)
	}
	return newListError("the subscriber's schema differs in ways that affect writes", descriptions, remedy)
}

// newListError returns nil if there are no items.
func newListError(cause string, items []string, remedy string) error {
	if len(items) == 0 {
		return nil
	}
	if omittedCount := len(items) - maxListedDifferenceCount; omittedCount > 0 {
		items = append(items[:maxListedDifferenceCount], fmt.Sprintf("and %d more", omittedCount))
	}
	return fmt.Errorf("%s:\n  %s\n%s", cause, strings.Join(items, "\n  "), remedy)
}

// advanceSequences advances as many as it can.
func (p *promotion) advanceSequences(ctx context.Context, subscriberStore *store.Store) error {
	conn := subscriberStore.Conn
	columns, err := sequences.ListColumns(ctx, conn, subscriberStore.ID)
	if err != nil {
		return err
	}
	if p.publisher != nil && len(columns) > 0 {
		err = p.collector.Relays.CallAny(func(client *protocol.Client) error {
			values, err := client.GetSequences(ctx, p.subscription.Name)
			return errors.Join(err, sequences.FollowPublisher(ctx, conn, columns, values))
		})
	}
	for _, column := range columns {
		if p.publisher == nil && !column.IsInteger {
			err = errors.Join(err, fmt.Errorf("sequence %s may lack the publisher's last values, which column %q does not show; call setval and pass --ignore-schema", column.SQLName, column.Name))
		}
	}
	return errors.Join(err, sequences.PassStoredValues(ctx, conn, columns), sequences.FollowStandalone(ctx, conn, p.sequenceValues, columns))
}
