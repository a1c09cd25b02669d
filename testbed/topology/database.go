package topology

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/pgserver"
)

// Database is one database of a server. Its methods connect for each call, so they keep working
// after a restart of the server.
type Database struct {
	Server       *pgserver.Server
	DatabaseName string
}

// CreateDatabase creates a database on a server and runs sql in it.
func CreateDatabase(ctx context.Context, server *pgserver.Server, name, sql string) (Database, error) {
	database := Database{Server: server, DatabaseName: name}
	if err := server.CreateDatabase(ctx, name); err != nil {
		return database, fmt.Errorf("create database %s: %w", name, err)
	}
	if err := database.Exec(ctx, sql); err != nil {
		return database, fmt.Errorf("set up database %s: %w", name, err)
	}
	return database, nil
}

// Drop terminates the database's connections and removes it.
func (d Database) Drop(ctx context.Context) error {
	return d.Server.Exec(ctx, "postgres", "DROP DATABASE "+pgx.Identifier{d.DatabaseName}.Sanitize()+" WITH (FORCE)")
}

// GetDSN returns the superuser's connection string.
func (d Database) GetDSN() string { return d.Server.GetDSN(d.DatabaseName) }

// Connect connects as the superuser.
func (d Database) Connect(ctx context.Context) (*pgx.Conn, error) {
	return d.Server.Connect(ctx, d.DatabaseName)
}

// Exec runs one or several statements.
func (d Database) Exec(ctx context.Context, sql string, arguments ...any) error {
	return d.Server.Exec(ctx, d.DatabaseName, sql, arguments...)
}

// QueryValue returns the only value of a query's first row.
func QueryValue[T any](ctx context.Context, dsn, sql string, arguments ...any) (value T, err error) {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return value, err
	}
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, sql, arguments...).Scan(&value)
	return value, err
}

// ListPreparedGIDs returns the sorted GIDs of the database's prepared transactions.
func (d Database) ListPreparedGIDs(ctx context.Context) ([]string, error) {
	return QueryValue[[]string](ctx, d.GetDSN(),
		`SELECT array(SELECT gid FROM pg_prepared_xacts WHERE database = current_database() ORDER BY gid COLLATE "C")`)
}
