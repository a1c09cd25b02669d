package stream

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/rowhistogram"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/changelog"
	"pgfanout/internal/config"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
)

// ReadHistogram scans a table on the publisher. Like a copy, it needs spare connections and yields to DDL.
func (r *CopyResources) ReadHistogram(ctx context.Context, host *publisher.Host, log *changelog.Log, subscription *config.Subscription,
	request protocol.HistogramRequest,
) (protocol.HistogramResponse, error) {
	state := log.GetState()
	targets, err := resolveTargetsAt(ctx, log, subscription.Publications, subscription.KeepsPartitions(), log.GetEnd().LSN)
	index := slices.IndexFunc(targets, func(target publication.Table) bool {
		return target.IsFullyPublished && datum.DecodeText(state, target.Table.Name.Quote()) == request.Table.ToSchema().Quote()
	})
	if err != nil || index < 0 {
		return protocol.HistogramResponse{}, err
	}
	pool := newConnectionPool(r, func(ctx context.Context) (*pgx.Conn, error) { return host.ConnectForCopy(ctx, state.Database) })
	guardConn, err := pool.startCopy(ctx)
	if err != nil {
		return protocol.HistogramResponse{}, err
	}
	conn := <-pool.idle
	defer sqlconn.Close(conn)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	pid := sqlconn.GetBackendPID(conn.PgConn())
	go func() {
		defer sqlconn.Close(guardConn)
		cancel(publisher.GuardBackend(ctx, guardConn, pid))
	}()
	return queryHistogram(ctx, conn, state, &targets[index], request)
}

func queryHistogram(ctx context.Context, conn *pgx.Conn, state *schema.State, target *publication.Table,
	request protocol.HistogramRequest,
) (response protocol.HistogramResponse, err error) {
	// The scan sends nothing until its end, so it would otherwise outlast its client and its guard.
	if _, err = conn.Exec(ctx, sqlconn.ConnectionCheckSQL); err != nil {
		return response, err
	}
	var names []string
	for _, column := range target.Table.Columns {
		described := protocol.HistogramColumn{Name: datum.DecodeText(state, column.Name), TypeOID: column.Type.OID, TypeModifier: column.TypeModifier}
		if slices.Contains(request.Columns, described) {
			names = append(names, column.Name)
			response.ColumnNames = append(response.ColumnNames, described.Name)
		}
	}
	buildSource := target.BuildSource
	if canRead, err := publisher.CanReadDirectly(ctx, conn, target.GetSourceOIDs()); err != nil {
		return response, err
	} else if canRead && target.IsPartitioned {
		buildSource = target.BuildUnionSource
	}
	source, err := buildSource(ctx, conn)
	if err != nil {
		return response, err
	}
	if request.XIDHorizon != 0 {
		source += fmt.Sprintf(" AND age(xmin) > age('%d'::xid) AND xmin <> ALL (string_to_array('%s', ' ')::xid[])",
			request.XIDHorizon, strings.Trim(fmt.Sprint(request.RunningXIDs), "[]"))
	}
	const snapshotSQL = "SELECT pg_snapshot_xmax(s)::xid::text::int8, ARRAY(SELECT pg_snapshot_xip(s)::xid::text::int8) FROM pg_current_snapshot() s"
	if err = conn.QueryRow(ctx, snapshotSQL).Scan(&response.XIDHorizon, &response.RunningXIDs); err != nil {
		return response, err
	}
	confinement, err := publisher.ChooseConfinement(ctx, conn, target.Table.OID)
	if err != nil {
		return response, err
	}
	err = confinement.RunQuery(ctx, conn, rowhistogram.BuildQuery(names, source), func(query string) (err error) {
		rows, _ := conn.Query(ctx, query, pgx.QueryExecModeExec) // Collect returns the error
		response.Histogram, err = rowhistogram.Collect(rows)
		return err
	})
	if err == nil {
		response.EndLSN, err = publisher.ReadCurrentLSN(ctx, conn)
	}
	return response, err
}
