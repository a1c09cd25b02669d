// Package cycle detects replication cycles, in which every change would be repeated without end.
//
// Each applier records on its subscriber the databases whose changes reach each table. If that subscriber
// publishes the table, its relay passes the list on with its own database added. An applier that finds
// its own subscriber in a list closes a cycle, and stops before its first change.
//
// A built-in subscription adds the name of its slot to a list, but passes no list on. Between two built-in
// subscriptions the lists therefore decide nothing, and the applier stops until the operator accepts the cascade
// (cascade.go). More distant servers can still close it later, so a Detector examines its changes (detector.go).
package cycle

import (
	"context"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// Route represents the origins of a subscription's tables together with the logical slots of its subscriber.
// The zero value excludes a cycle.
type Route struct {
	id uint64
	// isAcyclic has the quoted names of the tables that no built-in subscription feeds.
	isAcyclic map[string]bool
}

// IsPossible reports whether the subscriber publishes anything.
func IsPossible(ctx context.Context, subscriber *pgx.Conn) (isPossible bool, err error) {
	err = subscriber.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_catalog.pg_publication)").Scan(&isPossible)
	return isPossible, err
}

// FindRoute returns the route for a Detector, or a failure if the subscriber is among the origins of a table.
func FindRoute(ctx context.Context, subscriber *pgx.Conn, tables []protocol.TableOrigins) (Route, error) {
	var own []protocol.DatabaseID
	err := subscriber.QueryRow(ctx, "SELECT "+sqlconn.DatabaseIDSQL+` || ARRAY(
		SELECT concat('slot ', slot_name, ' ', pubname) FROM pg_replication_slots, pg_publication WHERE database = current_database() ORDER BY 1)`).Scan(&own)
	if err != nil {
		return Route{}, err
	}
	hash := fnv.New64a()
	isAcyclic := map[string]bool{}
	hasBuiltInOrigin := false
	for _, table := range tables {
		if slices.ContainsFunc(table.Origins, func(origin protocol.DatabaseID) bool { return slices.Contains(own, origin) }) {
			return Route{}, failure.New(failure.CodeReplicationCycle, "replication cycle: the publisher receives table %s from this subscriber", table.Table)
		}
		if slices.ContainsFunc(table.Origins, isSlot) {
			hasBuiltInOrigin = true
			_, _ = fmt.Fprint(hash, table)
		} else {
			isAcyclic[table.Table] = true
		}
	}
	if !hasBuiltInOrigin || !slices.ContainsFunc(own, isSlot) {
		return Route{}, nil
	}
	_, err = fmt.Fprint(hash, own)
	return Route{id: hash.Sum64() | 1, isAcyclic: isAcyclic}, err
}

func isSlot(origin protocol.DatabaseID) bool { return strings.HasPrefix(string(origin), "slot ") }
