package admin

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
)

// CheckDownstreamSlots refuses to create or upgrade the schema pgfanout on a subscriber whose own built-in subscribers would stop at its tables.
func CheckDownstreamSlots(ctx context.Context, conn *pgx.Conn, subscription *config.Subscription) error {
	if isPending, err := store.HasPendingMigration(ctx, conn); !isPending || err != nil {
		return err
	}
	slots, err := sqlconn.ListExposedSlots(ctx, conn, subscription.IgnoredLogicalSlots)
	if len(slots) == 0 {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "the subscriber's logical slots %s may stream a FOR ALL TABLES publication, and their subscriptions would stop at the new tables "+
		"of the schema pgfanout; give those a publication FOR TABLES IN SCHEMA and drop the other, or list the unaffected slots in ignored_logical_slots", strings.Join(slots, ", "))
}

func openStore(ctx context.Context, conn *pgx.Conn, subscription *config.Subscription) (*store.Store, error) {
	if err := CheckDownstreamSlots(ctx, conn, subscription); err != nil {
		return nil, err
	}
	return store.Open(ctx, conn, subscription.Name)
}

// FindStore is store.Find after CheckDownstreamSlots.
func FindStore(ctx context.Context, conn *pgx.Conn, subscription *config.Subscription) (*store.Store, error) {
	if found, err := inspectStore(ctx, conn, subscription); found == nil {
		return nil, err
	}
	if err := CheckDownstreamSlots(ctx, conn, subscription); err != nil {
		return nil, err
	}
	return store.Find(ctx, conn, subscription.Name)
}

func inspectStore(ctx context.Context, conn *pgx.Conn, subscription *config.Subscription) (*store.Store, error) {
	return store.Inspect(ctx, conn, subscription.Name)
}
