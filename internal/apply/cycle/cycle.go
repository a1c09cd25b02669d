// Package cycle detects replication cycles, in which every row would be copied without end.
//
// Each applier records on its subscriber the databases whose changes reach each table. If that subscriber
// publishes the table, its relay passes the list on with its own database added. An applier that finds
// its own subscriber in a list closes a cycle, whatever its length. Built-in subscriptions count too, unless
// two of them follow each other.
package cycle

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// IsPossible reports whether the subscriber publishes anything.
func IsPossible(ctx context.Context, subscriber *pgx.Conn) (isPossible bool, err error) {
	err = subscriber.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_catalog.pg_publication)").Scan(&isPossible)
	return isPossible, err
}

// CheckOrigins returns a failure if the subscriber is among the origins of a table.
func CheckOrigins(ctx context.Context, subscriber *pgx.Conn, tables []protocol.TableOrigins) error {
	var own []protocol.DatabaseID
	err := subscriber.QueryRow(ctx, "SELECT "+sqlconn.DatabaseIDSQL+` || ARRAY(
		SELECT concat('slot ', slot_name, ' ', pubname) FROM pg_replication_slots, pg_publication WHERE database = current_database())`).Scan(&own)
	if err != nil {
		return err
	}
	for _, table := range tables {
		if slices.ContainsFunc(table.Origins, func(origin protocol.DatabaseID) bool { return slices.Contains(own, origin) }) {
			return failure.New(failure.CodeReplicationCycle, "replication cycle: the publisher receives table %s from this subscriber", table.Table)
		}
	}
	return nil
}
