package published

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
)

// OmittedRowsError reports rows of a slice that never arrive, because they are in an unlogged or foreign partition.
type OmittedRowsError struct {
	Subscription, Table, RemedySQL string
	// ReadError is nil unless the rows could not be read, so that there may be none.
	ReadError error
}

func (e *OmittedRowsError) Error() string {
	if e.ReadError != nil {
		return fmt.Sprintf("subscription %s: table %s may lack rows, because an unlogged or foreign partition, whose changes are not in WAL, cannot be read: %v; "+
			"let the role of the publisher's dsn read it, as with CREATE USER MAPPING, or run on the publisher: %s", e.Subscription, e.Table, e.ReadError, e.RemedySQL)
	}
	return fmt.Sprintf("subscription %s: table %s lacks the rows of an unlogged or foreign partition, whose changes are not in WAL; on the publisher, run: %s",
		e.Subscription, e.Table, e.RemedySQL)
}

// HasOmittedPartition reports whether conn's database has any unlogged or foreign partition. It locks no table.
func HasOmittedPartition(ctx context.Context, conn *pgx.Conn) (exists bool, err error) {
	const query = "SELECT EXISTS (SELECT FROM pg_class WHERE relispartition AND (relkind = 'f' OR relkind = 'r' AND relpersistence = 'u'))"
	ctx, cancel := context.WithTimeout(ctx, sqlconn.ConnectTimeout)
	defer cancel()
	err = conn.QueryRow(ctx, query).Scan(&exists)
	return exists, err
}

// RequireNoOmittedRows returns an *OmittedRowsError unless WAL has all rows of a subscription's slice.
func (p *Publisher) RequireNoOmittedRows(ctx context.Context, subscription *config.Subscription) error {
	targets, err := p.ResolveTargets(subscription)
	if err != nil {
		return err
	}
	newError := func(table schema.TableName, remedySQL string, readError error) error {
		return &OmittedRowsError{Subscription: subscription.Name, Table: p.DecodeText(table.String()), RemedySQL: p.DecodeText(remedySQL), ReadError: readError}
	}
	for index := range targets {
		target := &targets[index]
		omitted, err := FindOmittedPartitions(ctx, p.Conn, target)
		if err != nil {
			return err
		}
		if hasRows, err := p.hasLeafRows(ctx, target, omitted.OIDs); hasRows || err != nil {
			return newError(target.Table.Name, omitted.RemedySQL, err)
		}
	}
	partitions, err := p.ListUnloggedPartitions(ctx, subscription, targets)
	for _, partition := range partitions {
		if hasRows, err := p.hasRows(ctx, partition.OID, "ONLY "+partition.Quote()); hasRows || err != nil {
			return newError(partition.TableName, partition.RemedySQL, err)
		}
	}
	return err
}

func (p *Publisher) hasLeafRows(ctx context.Context, target *publication.Target, leaves []pg.OID) (bool, error) {
	if len(leaves) == 0 {
		return false, nil
	}
	source, err := target.BuildLeafSource(ctx, p.Conn, leaves)
	if err != nil {
		return false, err
	}
	return p.hasRows(ctx, target.Table.OID, source)
}

// hasRows takes the text after FROM of a query of table.
func (p *Publisher) hasRows(ctx context.Context, table pg.OID, source string) (exists bool, err error) {
	confinement, err := publisher.ChooseConfinement(ctx, p.Conn, table)
	if err != nil {
		return false, err
	}
	err = confinement.RunQuery(ctx, p.Conn, "SELECT EXISTS (SELECT FROM "+source+")", func(query string) error {
		return p.Conn.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(&exists)
	})
	return exists, err
}
