// Package builtin lets pgfanout run beside the subscriptions of built-in logical replication, and take
// them over.
//
// A FOR ALL TABLES publication includes the relays' tables, and a built-in subscription stops at a change
// of a table that its database lacks. It ignores the change if the table exists but is not in
// pg_subscription_rel. Before the relays' tables are created, each such subscriber therefore gets empty
// placeholders of them. If that is impossible, the relay refuses to start.
package builtin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/publisher"
)

const placeholderComment = "placeholder for built-in replication"

// ProtectSubscriptions returns nil if publisher.CreateTables can run without stopping a built-in
// subscription. It creates placeholders on the subscribers that need them and have a DSN in cfg.
func ProtectSubscriptions(ctx context.Context, cfg *config.Config, publisherConn *pgx.Conn) error {
	return forEachExposedSubscriber(ctx, cfg, publisherConn, createPlaceholders)
}

// CheckSubscriptions returns the refusal of ProtectSubscriptions, and changes nothing.
func CheckSubscriptions(ctx context.Context, cfg *config.Config, publisherConn *pgx.Conn) error {
	return forEachExposedSubscriber(ctx, cfg, publisherConn, func(context.Context, *pgx.Conn) error { return nil })
}

func forEachExposedSubscriber(ctx context.Context, cfg *config.Config, publisherConn *pgx.Conn, protect func(context.Context, *pgx.Conn) error) error {
	if hasTables, err := publisher.HasTables(ctx, publisherConn); hasTables || err != nil {
		return err
	}
	slots, err := sqlconn.ListExposedSlots(ctx, publisherConn, cfg.IgnoredLogicalSlots)
	if err != nil {
		return err
	}
	var errs []error
	for _, subscription := range cfg.Subscriptions {
		if len(slots) == 0 || subscription.DSN == "" {
			continue
		}
		protected, err := protectSubscriber(ctx, &subscription, slots, protect)
		if err != nil {
			errs = append(errs, fmt.Errorf("subscription %s: %w", subscription.Name, err))
			continue
		}
		slots = slices.DeleteFunc(slots, func(slot string) bool { return slices.Contains(protected, slot) })
	}
	if len(slots) == 0 {
		return nil
	}
	refusal := fmt.Errorf("the logical slots %s may stream a FOR ALL TABLES publication, and their subscriptions would stop at the relays' tables; "+
		"add a [[subscription]] with the dsn of each subscriber to the relay's file, or list the unaffected slots in ignored_logical_slots",
		strings.Join(slots, ", "))
	return errors.Join(refusal, errors.Join(errs...))
}

// protectSubscriber calls protect if the subscriber uses any of the slots, and returns those.
func protectSubscriber(ctx context.Context, subscription *config.Subscription, slots []string, protect func(context.Context, *pgx.Conn) error) ([]string, error) {
	conn, err := sqlconn.ConnectSubscriber(ctx, subscription, "pgfanout", nil)
	if err != nil {
		return nil, err
	}
	defer sqlconn.Close(conn)
	used, err := queryTexts(ctx, conn, "SELECT subslotname FROM "+subscriptionsSQL+" AND subslotname = ANY ($1)", slots)
	if len(used) == 0 {
		return nil, err
	}
	if hasTables, err := publisher.HasTables(ctx, conn); hasTables || err != nil { // it is itself a publisher, or has its placeholders
		return used, err
	}
	if own, err := sqlconn.ListExposedSlots(ctx, conn, subscription.IgnoredLogicalSlots); err != nil {
		return nil, err
	} else if len(own) > 0 {
		return nil, fmt.Errorf("its own logical slots %s may stream a FOR ALL TABLES publication too; give their subscriptions a publication FOR TABLES IN SCHEMA", strings.Join(own, ", "))
	}
	return used, protect(ctx, conn)
}

func createPlaceholders(ctx context.Context, conn *pgx.Conn) error {
	tables, err := publisher.ListTables()
	if err != nil {
		return err
	}
	owners, err := queryTexts(ctx, conn, "SELECT DISTINCT subowner::regrole::text FROM "+subscriptionsSQL)
	if err != nil {
		return err
	}
	if err := publisher.CreateTables(ctx, conn); err != nil {
		return err
	}
	// REFRESH PUBLICATION copies the publisher's rows into the tables, so they must be empty.
	_, err = conn.Exec(ctx, fmt.Sprintf("TRUNCATE %s; COMMENT ON TABLE pgfanout.bootstrap IS '%s'; GRANT USAGE ON SCHEMA pgfanout TO %s",
		strings.Join(tables, ", "), placeholderComment, strings.Join(owners, ", ")))
	return err
}

// HasUnusedPlaceholders reports whether a subscriber has placeholders but no built-in subscription.
func HasUnusedPlaceholders(ctx context.Context, conn *pgx.Conn) (areUnused bool, err error) {
	err = conn.QueryRow(ctx, `SELECT obj_description(to_regclass('pgfanout.bootstrap'), 'pg_class') IS NOT DISTINCT FROM $1
		AND NOT EXISTS (SELECT FROM `+subscriptionsSQL+")", placeholderComment).Scan(&areUnused)
	return areUnused, err
}

// DropPlaceholders drops a subscriber's placeholders if they are unused.
func DropPlaceholders(ctx context.Context, conn *pgx.Conn) error {
	if areUnused, err := HasUnusedPlaceholders(ctx, conn); !areUnused {
		return err
	}
	return publisher.DropTables(ctx, conn)
}

func queryTexts(ctx context.Context, conn *pgx.Conn, query string, arguments ...any) ([]string, error) {
	rows, _ := conn.Query(ctx, query, arguments...) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
