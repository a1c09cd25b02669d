package sqlconn

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// ExpressionHashes has, by attnum, a hash of the SQL text of each generated column of a table. Unlike a digest of
// the node tree, it depends on no OID and no attnum, so it can be compared between servers.
type ExpressionHashes map[int16]string

// ReadExpressionHashes waits for an exclusive lock on table. conn must be in a transaction.
func ReadExpressionHashes(ctx context.Context, conn *pgx.Conn, table pg.OID) (hashes ExpressionHashes, err error) {
	var timeZone string // the text of a timestamptz constant depends on it
	if err = conn.QueryRow(ctx, "SHOW TimeZone").Scan(&timeZone); err != nil {
		return nil, err
	}
	if _, err = conn.Exec(ctx, "SET LOCAL TimeZone = 'UTC'"); err != nil {
		return nil, err
	}
	err = conn.QueryRow(ctx, `SELECT json_object_agg(adnum, (SELECT encode(sha256(CASE
			WHEN current_setting('client_encoding') IN ('SQL_ASCII', 'MULE_INTERNAL') THEN textsend(deparsed)
			WHEN current_setting('server_encoding') IN ('SQL_ASCII', 'MULE_INTERNAL') THEN convert(textsend(deparsed), pg_client_encoding(), 'UTF8')
			ELSE convert_to(deparsed, 'UTF8') END), 'hex') FROM pg_get_expr(adbin, adrelid) deparsed)) FROM pg_attrdef
		WHERE adrelid = $1 AND (SELECT attgenerated <> '' FROM pg_attribute WHERE attrelid = $1 AND attnum = adnum)`, table).Scan(&hashes)
	if err == nil {
		_, err = conn.Exec(ctx, "SET LOCAL TimeZone = "+pg.QuoteLiteral(timeZone))
	}
	return hashes, err
}
