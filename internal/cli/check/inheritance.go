package check

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/linkcheck"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/publication"
)

// checkInheritance reports the links at which the first applier after an upgrade stops. A backlog can explain a
// difference from the publisher's present catalog, so each is a warning.
func (c *checker) checkInheritance(ctx context.Context, conn *pgx.Conn, s *subscriber) error {
	subscriberStore, err := store.Inspect(ctx, conn, s.Name)
	if subscriberStore == nil {
		return err
	}
	if isUnchecked, err := subscriberStore.IsInheritanceUnchecked(ctx); !isUnchecked {
		return err
	}
	differences, err := linkcheck.ListDifferences(ctx, subscriberStore, s.Subscription, publication.DescribeLinks(s.targets))
	for _, difference := range differences {
		c.addEncodedFinding(SeverityWarning, fmt.Sprintf("%s, so the upgraded applier stops until you decide which hierarchy is correct", difference),
			fmt.Sprintf("on the subscriber: %s; or, to keep its hierarchy, once the upgraded applier has started: %s;", difference.FormatSQL(), linkcheck.FormatKeepSQL(s.Name)))
	}
	return err
}
