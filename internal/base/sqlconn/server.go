package sqlconn

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// DatabaseIDSQL is an expression that identifies the current database until its server restarts.
const DatabaseIDSQL = `concat_ws(':', extract(epoch FROM pg_postmaster_start_time()), current_setting('port'),
	(SELECT oid FROM pg_database WHERE datname = current_database()))`

const (
	// NextXIDSQL is a 64-bit XID above those of all transactions that have ended, or that precede the server's start.
	NextXIDSQL = "pg_snapshot_xmax(pg_current_snapshot())::text::int8"
	// FullXIDSQL gives the bigint "xid" the epoch that places it nearest to the 64-bit XID "next_xid".
	FullXIDSQL = "(next_xid + (xid - next_xid)::bit(32)::int4)"
)

// ReadTransactionStatuses returns pg_xact_status for each XID: "committed", "aborted", "in progress", or ""
// if the server no longer knows it.
func ReadTransactionStatuses(ctx context.Context, conn *pgx.Conn, xids []pg.XID) (statuses map[pg.XID]string, err error) {
	err = conn.QueryRow(ctx, `SELECT json_object_agg(xid, pg_xact_status(`+FullXIDSQL+`::text::xid8))
		FROM unnest($1::int8[]) xid, CAST(`+NextXIDSQL+` AS int8) next_xid`, xids).Scan(&statuses)
	return statuses, err
}

// SequenceJoinSQL joins a table's OID "t.oid" with each row "a" of pg_attribute and "s" of pg_sequence such that the
// column owns the sequence or its default uses it, in the table or in a partitioned table above it. Each subquery has
// only the conditions of one index, so the plan is linear even without statistics.
const SequenceJoinSQL = `CROSS JOIN LATERAL (
		SELECT DISTINCT (SELECT attname FROM pg_attribute WHERE attrelid = member.oid AND attnum = d.refobjsubid), candidate.oid
		FROM (SELECT t.oid UNION SELECT pg_partition_ancestors(t.oid)::oid) member (oid),
			LATERAL (SELECT * FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = member.oid AND refobjsubid > 0 OFFSET 0) d,
			LATERAL (SELECT d.classid, d.objid
				UNION ALL SELECT refclassid, refobjid FROM pg_depend WHERE classid = d.classid AND objid = d.objid AND d.classid = 'pg_attrdef'::regclass
				OFFSET 0) candidate (class, oid)
		WHERE candidate.class = 'pg_class'::regclass AND candidate.oid <> member.oid
	) dependency (name, oid)
	CROSS JOIN LATERAL (SELECT * FROM pg_sequence WHERE seqrelid = dependency.oid OFFSET 0) s
	CROSS JOIN LATERAL (SELECT attname, attnum, atttypid FROM pg_attribute WHERE attrelid = t.oid AND attname = dependency.name OFFSET 0) a`
