package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// LoadState reads the committed schema by SQL. It needs no privilege and waits for no transaction.
// If conn is in a transaction, which should be REPEATABLE READ, the result is that of its snapshot.
func LoadState(ctx context.Context, conn *pgx.Conn) (*schema.State, error) {
	var m *Mirror
	err := runInSnapshot(ctx, conn, func() (err error) {
		m, err = queryMirror(ctx, conn)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the publisher's catalog: %w", err)
	}
	return m.GetState(), nil
}

// runInSnapshot calls read with one snapshot, without encoding conversion, and with only pg_catalog
// in the search path. It then restores the connection's settings and transaction state.
func runInSnapshot(ctx context.Context, conn *pgx.Conn, read func() error) error {
	return sqlconn.RunInTransaction(ctx, conn, `SET LOCAL search_path = pg_catalog, pg_temp;
		SELECT set_config('client_encoding', current_setting('server_encoding'), true)`, read)
}

// queryMirror returns a mirror that has rows and descriptors, but no files and no missing values.
func queryMirror(ctx context.Context, conn *pgx.Conn) (*Mirror, error) {
	m, err := queryDatabase(ctx, conn)
	if err != nil {
		return nil, err
	}
	rows := store{}
	for id := range catalogID(len(definitions)) {
		if id == filterChunks {
			continue
		}
		if err := queryRows(ctx, conn.PgConn(), id, m.database.MajorVersion, rows); err != nil {
			return nil, fmt.Errorf("query %s: %w", definitions[id].name, err)
		}
	}
	m.buildDescriptors(rows)
	return m, nil
}

func queryDatabase(ctx context.Context, conn *pgx.Conn) (*Mirror, error) {
	var database schema.Database
	var oid uint32
	// The columns are read through JSON because their names depend on the major version.
	err := conn.QueryRow(ctx, `
		SELECT oid, current_setting('server_version_num')::int / 10000, current_setting('server_encoding'),
			coalesce(ascii(columns->>'datlocprovider'), 0), datcollate::text, datctype::text,
			coalesce(columns->>'datlocale', columns->>'daticulocale', '')
		FROM pg_database, to_jsonb(pg_database) AS columns WHERE datname = current_database()`,
	).Scan(&oid, &database.MajorVersion, &database.Encoding, &database.LocaleProvider, &database.Collate, &database.CharacterType, &database.Locale)
	if err != nil {
		return nil, fmt.Errorf("query pg_database: %w", err)
	}
	if database.MajorVersion < pg.MinMajorVersion || database.MajorVersion > pg.MaxMajorVersion {
		return nil, fmt.Errorf("PostgreSQL %d is not supported: expected a major version from %d to %d",
			database.MajorVersion, pg.MinMajorVersion, pg.MaxMajorVersion)
	}
	return newMirror(database, pg.OID(oid)), nil
}

// queryRows adds the rows of one catalog to a store, in the form that parseTuple gives them.
func queryRows(ctx context.Context, conn *pgconn.PgConn, id catalogID, majorVersion int, rows store) error {
	columns := definitions[id].columns
	expressions := make([]string, len(columns))
	for index, column := range columns {
		expressions[index] = column.name
		if column.kind == kindMissing || majorVersion < column.firstVersion {
			expressions[index] = "NULL"
		} else if column.kind == kindExpression {
			expressions[index] = fmt.Sprintf("CASE WHEN pg_column_size(%s) - 4 <= %d THEN %[1]s::text WHEN %[1]s IS NOT NULL THEN '' END", column.name, maxExpressionSize)
		}
	}
	sql := "SELECT " + strings.Join(expressions, ", ") + " FROM " + definitions[id].name
	if id == pgAttribute {
		sql += " WHERE attnum > 0"
	}
	result := conn.ExecParams(ctx, sql, nil, nil, nil, []int16{pgx.BinaryFormatCode})
	packer := attributePacker{rows: rows, unpacked: map[pg.OID]bool{}}
	for result.NextRow() {
		var values fields
		for index, sent := range result.Values() {
			values[index] = convertSentValue(columns[index].kind, sent)
		}
		joined := values.join(id)
		for _, key := range values.listKeys(id) {
			packer.putRow(key, joined)
		}
	}
	_, err := result.Close()
	return err
}

// convertSentValue converts from send format, and may modify sent.
func convertSentValue(kind valueKind, sent []byte) []byte {
	switch kind {
	case kindFixed:
		slices.Reverse(sent)
	case kindVector:
		return convertSentVector(sent, 2)
	case kindOIDVector:
		return convertSentVector(sent, 4)
	case kindExpression:
		if sent != nil {
			return schema.DigestExpression(sent)
		}
	}
	return sent
}

func convertSentVector(sent []byte, valueSize int) (elements []byte) {
	const lengthSize = 4
	for rest := sent[min(len(sent), vectorHeaderSize):]; len(rest) >= lengthSize+valueSize; rest = rest[lengthSize+valueSize:] {
		elements = append(elements, rest[lengthSize:][:valueSize]...)
		slices.Reverse(elements[len(elements)-valueSize:])
	}
	return elements
}
