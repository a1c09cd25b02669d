package store

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/rowhistogram"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// UnverifiedTable is a replicated table whose rewrite may have hidden a TRUNCATE.
type UnverifiedTable struct {
	OID     pg.OID
	Name    schema.TableName
	Version string // changes with each further rewrite
	// Columns has those whose text is the same as on the publisher, if they have the same type there.
	Columns []protocol.HistogramColumn
	// HasTriggers reports that the subscriber's triggers or rules may discard or change replicated rows.
	HasTriggers bool
}

// HasUnverifiedTables reports whether ListUnverifiedTables would return any.
func (id ID) HasUnverifiedTables(ctx context.Context, conn *pgx.Conn) (exists bool, err error) {
	err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pgfanout.unverified_tables JOIN pg_class ON oid = table_oid
		WHERE subscription_id = $1 AND NOT has_missing_rows)`, id).Scan(&exists)
	return exists, err
}

// ListUnverifiedTables returns the tables that await FinishVerification.
func (id ID) ListUnverifiedTables(ctx context.Context, conn *pgx.Conn, publisherEncoding string) ([]UnverifiedTable, error) {
	rows, _ := conn.Query(ctx, `SELECT c.oid, nspname, relname, u.xmin::text,
			(SELECT json_agg(json_build_object('name', attname, 'type_oid', atttypid::int8, 'type_modifier', atttypmod) ORDER BY attnum) FROM pg_attribute
				WHERE attrelid = c.oid AND attnum > 0 AND attgenerated = '' AND (atttypid = ANY ('{bool,int2,int4,int8,numeric,uuid,date,timestamp,timestamptz}'::regtype[])
					OR atttypid = ANY ('{text,varchar,bpchar}'::regtype[]) AND current_setting('server_encoding') = $2)),
			EXISTS (SELECT FROM pgfanout.table_files f WHERE (f.subscription_id, recorded_oid) = ($1, c.oid)
				AND (EXISTS (SELECT FROM pg_trigger WHERE tgrelid = leaf_oid AND tgenabled IN ('A', 'R'))
					OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = leaf_oid AND ev_enabled IN ('A', 'R'))))
		FROM pgfanout.unverified_tables u JOIN pg_class c ON c.oid = table_oid JOIN pg_namespace n ON n.oid = relnamespace
		WHERE subscription_id = $1 AND NOT has_missing_rows ORDER BY relpages`, id, publisherEncoding) // CollectRows returns the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (table UnverifiedTable, err error) {
		err = row.Scan(&table.OID, &table.Name.Namespace, &table.Name.Name, &table.Version, &table.Columns, &table.HasTriggers)
		return table, err
	})
}

// FinishVerification has no effect on a table that was rewritten or accepted since ListUnverifiedTables.
func (id ID) FinishVerification(ctx context.Context, conn *pgx.Conn, table UnverifiedTable, hasMissingRows bool) error {
	command := "DELETE FROM pgfanout.unverified_tables"
	if hasMissingRows {
		command = "UPDATE pgfanout.unverified_tables SET has_missing_rows = true"
	}
	_, err := conn.Exec(ctx, command+" WHERE subscription_id = $1 AND table_oid = $2::oid AND xmin::text = $3", id, table.OID, table.Version)
	return err
}

// ErrComparisonOutdated reports DDL or a copy during the comparison of an UnverifiedTable.
var ErrComparisonOutdated = errors.New("it was altered or copied during the comparison")

// ReadHistogram returns nil if the applier's role cannot read all rows of the table.
func (id ID) ReadHistogram(ctx context.Context, conn *pgx.Conn, publisherEncoding string, table UnverifiedTable, columnNames []string) (rowhistogram.Histogram, error) {
	tx, err := conn.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer tx.Rollback(ctx)
	histogram, err := id.queryHistogram(ctx, conn, publisherEncoding, table, columnNames)
	if sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		return nil, nil
	}
	return histogram, err
}

// queryHistogram fetches as the applier's role, so it first proves under a lock that the names still select the table and built-in types.
func (id ID) queryHistogram(ctx context.Context, conn *pgx.Conn, publisherEncoding string, table UnverifiedTable, columnNames []string) (rowhistogram.Histogram, error) {
	if _, err := conn.Exec(ctx, "LOCK TABLE "+table.Name.Quote()+" IN ACCESS SHARE MODE"); err != nil {
		return nil, err
	}
	tables, err := id.ListUnverifiedTables(ctx, conn, publisherEncoding)
	if err != nil {
		return nil, err
	} else if !slices.ContainsFunc(tables, func(current UnverifiedTable) bool { return reflect.DeepEqual(current, table) }) {
		return nil, ErrComparisonOutdated
	}
	script := "DECLARE histogram CURSOR FOR " + rowhistogram.BuildQuery(columnNames, table.Name.Quote()) + "; SELECT 1::pg_catalog.int8"
	var isOpen bool
	if err := conn.QueryRow(ctx, "SELECT pgfanout.query_table($1::oid, $2) IS NOT NULL", table.OID, script).Scan(&isOpen); !isOpen {
		return nil, err
	}
	rows, _ := conn.Query(ctx, "FETCH ALL FROM histogram", pgx.QueryExecModeExec) // Collect returns the error
	return rowhistogram.Collect(rows)
}
