// Package slicequery reads from the publisher the properties of a slice that the change log lacks.
package slicequery

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/protocol"
)

// Table is a table of a slice.
type Table struct {
	OID           pg.OID  `json:"oid"`
	Name          string  `json:"name"` // quoted and qualified, in the connection's encoding
	ColumnNumbers []int16 `json:"column_numbers"`
}

// tablesSQL is a FROM item for a parameter of type []Table.
const tablesSQL = "json_to_recordset($1) AS t (oid oid, name text, column_numbers int2[])"

// ReadOrigins returns the origins of each table. If the publisher is also a subscriber, its appliers
// have recorded their own origins in pgfanout.table_origins.
func ReadOrigins(ctx context.Context, conn *pgx.Conn, tables []Table) ([]protocol.TableOrigins, error) {
	var isSubscriber bool
	err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_tables WHERE schemaname = 'pgfanout' AND tablename = 'table_origins')").Scan(&isSubscriber)
	if err != nil || len(tables) == 0 {
		return nil, err
	}
	// A built-in subscription's connection string is secret, so its slot and publications identify its origin.
	origins := sqlconn.DatabaseIDSQL + ` || ARRAY(SELECT DISTINCT concat('slot ', subslotname, ' ', unnest(subpublications))
		FROM pg_subscription s JOIN pg_subscription_rel ON srsubid = s.oid
		WHERE subenabled AND srrelid = ANY (t.oid || ARRAY(SELECT pg_partition_ancestors(t.oid)::oid UNION SELECT relid FROM pg_partition_tree(t.oid)))
		ORDER BY 1)`
	if isSubscriber {
		origins += ` || ARRAY(SELECT DISTINCT unnest(origins) FROM pgfanout.table_origins o
			WHERE o.table_oid = ANY (ARRAY(SELECT pg_partition_ancestors(t.oid))) OR o.ancestor_oids @> ARRAY[t.oid::regclass] ORDER BY 1)`
	}
	rows, _ := conn.Query(ctx, "SELECT name, "+origins+" FROM "+tablesSQL, tables) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[protocol.TableOrigins])
}

// ReadSequences returns the state of each sequence that supplies a published column. One that a transaction locks is not readable.
func ReadSequences(ctx context.Context, conn *pgx.Conn, tables []Table) ([]protocol.SequenceValue, error) {
	// pg_sequence_last_value raises an internal error for a sequence that was dropped after the query's snapshot.
	const (
		codeInternalError = "XX000"
		maxAttemptCount   = 3
	)
	for attemptCount := 1; ; attemptCount++ {
		values, err := querySequences(ctx, conn, tables, attemptCount > 1)
		if attemptCount == maxAttemptCount || !sqlconn.HasErrorCode(err, codeInternalError, sqlconn.CodeLockNotAvailable) {
			return values, err
		}
	}
}

// querySequences reads pg_locks only with skipsLocked, since that is expensive on a busy server.
func querySequences(ctx context.Context, conn *pgx.Conn, tables []Table, skipsLocked bool) ([]protocol.SequenceValue, error) {
	var values []protocol.SequenceValue
	err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		// A transaction that alters a sequence must not delay the connection's other work.
		_, err := tx.Exec(ctx, "SET LOCAL lock_timeout = '50ms'")
		if err != nil {
			return err
		}
		rows, _ := tx.Query(ctx, `SELECT t.name, a.attname, CASE WHEN is_readable THEN pg_sequence_last_value(s.seqrelid) END, is_readable
			FROM `+tablesSQL+` `+sqlconn.SequenceJoinSQL+`,
				LATERAL (SELECT has_sequence_privilege(s.seqrelid, 'SELECT, USAGE') AND s.seqrelid <> ALL (ARRAY(
					SELECT relation FROM pg_locks WHERE $2 AND locktype = 'relation' AND mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock')
						AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))) OFFSET 0) access (is_readable)
			WHERE a.attnum = ANY (t.column_numbers)`, tables, skipsLocked)
		values, err = pgx.CollectRows(rows, pgx.RowToStructByPos[protocol.SequenceValue])
		return err
	})
	return values, err
}
