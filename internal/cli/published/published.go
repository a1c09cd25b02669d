// Package published reads from the publisher, by SQL, which tables, columns and rows a subscription
// should hold. It serves the operator's commands; replication itself reads the catalog from WAL.
package published

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
)

// Publisher is a connection to the publisher, with the schema that it had when the connection was
// opened. Text on the connection is in the publisher's server encoding, and its search_path is
// pg_catalog, so the names of all other types are printed with their schema.
type Publisher struct {
	Conn  *pgx.Conn
	State *schema.State

	databaseID string
}

// Connect opens a connection to the publisher's primary server.
func Connect(ctx context.Context, cfg *config.Config) (*pgx.Conn, error) {
	if err := cfg.RequirePublisherDSN(); err != nil {
		return nil, err
	}
	return publisher.Connect(ctx, cfg.Publisher.DSN)
}

// OpenPublisher connects to the publisher and reads its schema.
func OpenPublisher(ctx context.Context, cfg *config.Config) (*Publisher, error) {
	conn, err := Connect(ctx, cfg)
	if err != nil {
		return nil, err
	}
	p := &Publisher{Conn: conn}
	p.State, err = catalog.LoadState(ctx, conn)
	if err == nil {
		p.databaseID, err = readDatabaseID(ctx, conn)
	}
	if err == nil {
		err = sqlconn.SetEncoding(ctx, conn, p.State.Database.Encoding)
	}
	if err != nil {
		_ = conn.Close(ctx)
		return nil, fmt.Errorf("read the publisher's schema: %w", err)
	}
	return p, nil
}

// Close closes the connection.
func (p *Publisher) Close(ctx context.Context) { _ = p.Conn.Close(ctx) }

// ConnectSubscriber opens a connection to a subscriber, on which text is in the publisher's encoding.
// It refuses the publisher's own database, so that no command changes that through a mistaken dsn.
func (p *Publisher) ConnectSubscriber(ctx context.Context, subscription *config.Subscription) (*pgx.Conn, error) {
	conn, err := sqlconn.ConnectSubscriber(ctx, subscription, "", nil)
	if err != nil {
		return nil, err
	}
	databaseID, err := readDatabaseID(ctx, conn)
	if err == nil && databaseID == p.databaseID {
		err = errors.New("the subscription's dsn names the publisher's own database: set dsn to the subscriber")
	}
	if err == nil {
		err = sqlconn.SetEncoding(ctx, conn, p.State.Database.Encoding)
	}
	if err != nil {
		sqlconn.Close(conn)
		return nil, err
	}
	return conn, nil
}

func readDatabaseID(ctx context.Context, conn *pgx.Conn) (databaseID string, err error) {
	err = conn.QueryRow(ctx, "SELECT "+sqlconn.DatabaseIDSQL).Scan(&databaseID)
	return databaseID, err
}

// ResolveTargets returns the tables of a subscription, like publication.ResolveSlice.
func (p *Publisher) ResolveTargets(subscription *config.Subscription) ([]publication.Target, error) {
	names, err := publication.EncodeNames(p.State, subscription.Publications)
	if err != nil {
		return nil, err
	}
	return publication.ResolveSlice(publication.ViewState(p.State, names, subscription.KeepsPartitions()), names)
}

// ListDescriptors returns the published columns of each target.
func ListDescriptors(targets []publication.Target) []*schema.Table {
	tables := make([]*schema.Table, len(targets))
	for index := range targets {
		tables[index] = targets[index].Table
	}
	return tables
}

// DecodeText converts text from the publisher's encoding for display.
func (p *Publisher) DecodeText(text string) string { return datum.DecodeText(p.State, text) }

// ReadCurrentLSN returns a position at or after every commit that the publisher has acknowledged.
// It commits an empty transaction, so that a complete record follows the position and is flushed.
func ReadCurrentLSN(ctx context.Context, conn *pgx.Conn) (pg.LSN, error) {
	// The commit must not wait for a synchronous standby, which may be absent.
	const query = "SELECT pg_current_wal_insert_lsn()::text, pg_current_xact_id(), set_config('synchronous_commit', 'local', true)"
	var text string
	if err := conn.QueryRow(ctx, query).Scan(&text, nil, nil); err != nil {
		return 0, fmt.Errorf("read the publisher's position: %w", err)
	}
	return pg.ParseLSN(text)
}

// DescribeParents is publication.DescribeParents for a result of ResolveTargets.
func (p *Publisher) DescribeParents(subscription *config.Subscription, targets []publication.Target) ([]schema.TableChange, error) {
	names, err := publication.EncodeNames(p.State, subscription.Publications)
	if err != nil {
		return nil, err
	}
	return publication.DescribeParents(publication.ViewState(p.State, names, subscription.KeepsPartitions()), names, targets), nil
}
