package status

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
)

const (
	subscriberTimeout = 2 * time.Second
	// maxSubscriberCount limits the subscribers that AddSubscriberStates reads at once.
	maxSubscriberCount = 64
)

// Collector builds reports.
type Collector struct {
	Config *config.Config
	Relays *relayset.Set
	// Names selects subscriptions; if it is empty, a report has every subscription and every slot.
	Names []string
	// RequiresCurrentPrimary makes a wait fail if neither it nor a relay can tell which host is the primary.
	RequiresCurrentPrimary bool
	// IgnoresPublications lets a wait succeed although a slot has other publications than Config.
	IgnoresPublications bool

	firstWaitTime   time.Time
	primary         publisher.HostStatus // as last read
	primaryTime     time.Time            // of the end of the last attempt to read it
	isPrimaryPinned bool
	databaseChecks  []*databaseCheck
}

// Collect returns the current report. A relay that does not answer has the state RelayUnreachable.
func (c *Collector) Collect(ctx context.Context) *Report {
	requestTime := time.Now() // with the ages in a response, it gives times that are never too late
	statuses, errs := c.Relays.GetCommonStatuses(ctx)
	for index, err := range errs {
		if err != nil {
			statuses[index] = &protocol.Status{
				Relay: protocol.RelayStatus{Name: c.Config.Relays[index].Name, State: RelayUnreachable, Error: err.Error()},
			}
		}
	}
	report := mergeStatuses(c.Config, statuses, requestTime)
	report.explainOtherReleases(statuses)
	report.Subscriptions = slices.DeleteFunc(report.Subscriptions, func(s Subscription) bool {
		return len(c.Names) > 0 && !slices.Contains(c.Names, s.Name)
	})
	report.ConsumerSlots = slices.DeleteFunc(report.ConsumerSlots, func(s ConsumerSlot) bool {
		return len(c.Names) > 0 && !slices.Contains(c.Names, s.Name) && !slices.Contains(c.Names, s.Consumer)
	})
	return report
}

// AddSubscriberStates completes each subscription that is lost or has no slot from its subscriber, because its
// applier has exited: the prepared transactions, and whether it was promoted. If that fails, the report remains.
func (c *Collector) AddSubscriberStates(ctx context.Context, report *Report) {
	ctx, cancel := context.WithTimeout(ctx, subscriberTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxSubscriberCount)
	for index := range report.Subscriptions {
		group.Go(func() error {
			c.addSubscriberState(ctx, &report.Subscriptions[index])
			return nil
		})
	}
	_ = group.Wait()
}

func (c *Collector) addSubscriberState(ctx context.Context, subscription *Subscription) {
	configured, err := c.Config.GetSubscription(subscription.Name)
	view := subscription.view
	hasEnded := subscription.State == protocol.StateLost || view.SlotStatus != nil && subscription.Generation == 0 && !view.isApplierStarting()
	if err != nil || !hasEnded || config.CheckDSN(configured.DSN) != nil {
		return
	}
	progress, err := admin.ReadProgress(ctx, configured)
	if failure.HasCode(err, failure.CodePromoted) {
		subscription.Failure = failure.FromError(err, failure.CodePromoted)
		subscription.Error = subscription.Failure.Describe(subscription.Name)
		subscription.NextSteps = subscription.listNextSteps()
	} else if err != nil {
		return
	}
	subscription.PreparedCount = len(progress.Prepared)
	subscription.Prepared = append(subscription.Prepared[:0], progress.Prepared...)
}

// ReadSlotPublications returns nil if no relay knows the subscription.
func (c *Collector) ReadSlotPublications(ctx context.Context, name string) []string {
	if slot := c.Collect(ctx).GetSubscription(name).view.SlotStatus; slot != nil {
		return slot.Publications
	}
	return nil
}

// CheckPublications refuses a configuration that describes another slice than the one that the subscriber receives.
func (c *Collector) CheckPublications(ctx context.Context, configured *config.Subscription) error {
	if slot := c.Collect(ctx).GetSubscription(configured.Name).view.SlotStatus; slot != nil {
		return slot.CheckPublications(configured.Publications)
	}
	return nil
}
