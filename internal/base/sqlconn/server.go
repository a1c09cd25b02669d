package sqlconn

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// DatabaseIDSQL is an expression that identifies the current database until its server restarts.
const DatabaseIDSQL = `concat_ws(':', extract(epoch FROM pg_postmaster_start_time()), current_setting('port'),
	(SELECT oid FROM pg_database WHERE datname = current_database()))`

// ReadTransactionStatuses returns pg_xact_status for each XID: "committed", "aborted", "in progress", or ""
// if the server no longer knows it. An XID gets the epoch that places it nearest to the current one.
func ReadTransactionStatuses(ctx context.Context, conn *pgx.Conn, xids []pg.XID) (statuses map[pg.XID]string, err error) {
	err = conn.QueryRow(ctx, `SELECT json_object_agg(xid, pg_xact_status((next_xid + (xid - next_xid)::bit(32)::int4)::text::xid8))
		FROM unnest($1::int8[]) xid, CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS int8) next_xid`, xids).Scan(&statuses)
	return statuses, err
}

// SequenceJoinSQL joins the row "a" of pg_attribute with the row "s" of pg_sequence that the column owns,
// or that its default uses.
const SequenceJoinSQL = `JOIN LATERAL (
		SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass
			AND refobjid = a.attrelid AND refobjsubid = a.attnum
		UNION SELECT d.refobjid FROM pg_attrdef f JOIN pg_depend d ON d.classid = 'pg_attrdef'::regclass AND d.objid = f.oid
			WHERE f.adrelid = a.attrelid AND f.adnum = a.attnum AND d.refclassid = 'pg_class'::regclass
	) dependency (oid) ON true JOIN pg_sequence s ON s.seqrelid = dependency.oid`
