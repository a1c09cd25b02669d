package migration

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// countRestoredMigrations returns how many of migrations a schema with an empty history has, as a schema-only dump
// restores it. The migrations with one number commit together, so any of their tables proves them and all earlier ones.
func countRestoredMigrations(ctx context.Context, conn *pgx.Conn, migrations []step) (count int, err error) {
	var tables []string
	err = conn.QueryRow(ctx, "SELECT ARRAY(SELECT 'pgfanout.' || tablename FROM pg_catalog.pg_tables WHERE schemaname = 'pgfanout')").Scan(&tables)
	isExistingTable := func(match []string) bool { return slices.Contains(tables, match[1]) }
	restoredNumber := ""
	for index, next := range migrations {
		number, _, _ := strings.Cut(next.name, "_")
		if number == restoredNumber || slices.ContainsFunc(createTablePattern.FindAllStringSubmatch(next.sql, -1), isExistingTable) {
			restoredNumber, count = number, index+1
		}
	}
	return count, err
}
