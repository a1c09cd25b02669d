// Package migration creates and upgrades the schema pgfanout on a server.
//
// A schema is a directory of SQL files. Each file in migrations/ runs once, in the order of the file
// names, and is never changed after its release. The files in functions/ are code: they run again
// whenever they or the functions on the server have changed. A release uses new numbers for its migrations,
// and creates a table under the last; see countRestoredMigrations.
//
// Processes of the previous release keep running during and after a migration, and the transactions
// that they prepared keep their locks. A migration therefore only adds tables, or alters
// tables that no prepared transaction locks. A function whose contract changes gets a new name.
// For the same reason, a release ignores the migrations of later releases.
package migration

import (
	"context"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// functionsName is the name under which the history table holds the digest of the functions.
const functionsName = "functions"

const lockTimeoutSQL = "SET LOCAL lock_timeout = '1s';" + sqlconn.LimitLockWaitsSQL

// Schema describes the objects of one role, publisher or subscriber. A database can have both roles.
type Schema struct {
	// Files holds migrations/*.sql and functions/*.sql.
	Files fs.FS
	// HistoryTable is the unqualified name of the table that lists the applied migrations.
	HistoryTable string
	// InitialTable is a table of the first migration, which release 0.1.0 applied without a history table.
	InitialTable string
	// OptionalMigrations has the files that only add an index to a table that a prepared transaction can lock. While one
	// does, they remain pending.
	OptionalMigrations []string
	// UnqualifiedStatements has the statements of released migrations that lack the WHERE clause which the extension
	// safeupdate requires, without their semicolons. They get one when they run.
	UnqualifiedStatements []string
	// FormerFunctions has the unqualified names of the functions that only earlier releases create.
	FormerFunctions []string
	// LockSQL takes the transaction-level advisory lock that serializes migrations.
	LockSQL string
}

// step is SQL to run, with its name in the history table.
type step struct {
	name string
	sql  string // empty if only the history lacks the step
}

// IsInstalled reports whether the first migration has been applied. It fails if an untrusted role owns the schema.
func (s *Schema) IsInstalled(ctx context.Context, conn *pgx.Conn) (bool, error) {
	if err := requireTrustedOwner(ctx, conn); err != nil {
		return false, err
	}
	return hasTable(ctx, conn, s.InitialTable)
}

// HasPendingMigration reports whether Migrate would create or alter tables.
func (s *Schema) HasPendingMigration(ctx context.Context, conn *pgx.Conn) (bool, error) {
	steps, _, err := s.listPendingMigrations(ctx, conn)
	return slices.ContainsFunc(steps, s.isRequiredMigration), err
}

func (s *Schema) isRequiredMigration(next step) bool {
	return next.sql != "" && next.name != functionsName && !slices.Contains(s.OptionalMigrations, next.name)
}

// Migrate applies all pending steps in one transaction. If there is none it writes nothing, and so
// does not wait for a synchronous standby.
func (s *Schema) Migrate(ctx context.Context, conn *pgx.Conn) error {
	steps, err := s.listPendingSteps(ctx, conn)
	if err == nil && len(steps) > 0 {
		err = pgx.BeginFunc(ctx, conn, func(pgx.Tx) error { return s.applyPendingSteps(ctx, conn) })
	}
	if err != nil {
		return fmt.Errorf("create or upgrade the schema pgfanout: %w", err)
	}
	return nil
}

func (s *Schema) applyPendingSteps(ctx context.Context, conn *pgx.Conn) error {
	if _, err := conn.Exec(ctx, s.LockSQL); err != nil {
		return err
	}
	steps, err := s.listPendingSteps(ctx, conn)
	if err != nil || len(steps) == 0 {
		return err
	}
	var existingOIDs []uint32
	if err := conn.QueryRow(ctx, "SELECT ARRAY(SELECT oid FROM ("+ObjectsSQL+") objects)").Scan(&existingOIDs); err != nil {
		return err
	}
	// CREATE SCHEMA IF NOT EXISTS would need the CREATE privilege on the database even if the schema exists.
	_, err = conn.Exec(ctx, sqlconn.FormatEventTriggerSuppression(true)+lockTimeoutSQL+`; SET LOCAL default_table_access_method = heap;
		DO $$ BEGIN
			IF NOT EXISTS (SELECT FROM pg_catalog.pg_namespace WHERE nspname = 'pgfanout') THEN CREATE SCHEMA pgfanout; END IF;
		END $$;
		CREATE TABLE IF NOT EXISTS pgfanout.`+s.HistoryTable+` (name text PRIMARY KEY, digest text NOT NULL)`)
	if err != nil {
		return err
	}
	for _, next := range steps {
		if slices.Contains(s.OptionalMigrations, next.name) {
			err = s.applyOptionalStep(ctx, conn, next)
		} else {
			err = s.applyStep(ctx, conn, next)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", next.name, err)
		}
	}
	if err := revokeUntrustedWrites(ctx, conn); err != nil {
		return err
	}
	return transferNewObjects(ctx, conn, existingOIDs)
}

// ObjectsSQL selects the tables and functions of the schema, with the start of the statement that changes the owner.
const ObjectsSQL = `SELECT oid, relowner AS owner, pg_catalog.format('ALTER TABLE pgfanout.%I OWNER TO ', relname) AS alter_sql
	FROM pg_catalog.pg_class WHERE relnamespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = 'pgfanout') AND relkind = 'r'
	UNION ALL SELECT oid, proowner, pg_catalog.format('ALTER ROUTINE pgfanout.%I(%s) OWNER TO ', proname, pg_catalog.pg_get_function_identity_arguments(oid))
	FROM pg_catalog.pg_proc WHERE pronamespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = 'pgfanout')`

// transferNewObjects gives what a superuser has created to the owner of the schema, so that one command with a
// superuser's DSN does not lock out the usual role. An existing table may be locked by a prepared transaction.
func transferNewObjects(ctx context.Context, conn *pgx.Conn, existingOIDs []uint32) error {
	var script string
	err := conn.QueryRow(ctx, `SELECT coalesce(pg_catalog.string_agg(alter_sql || nspowner::regrole, ';'), '')
		FROM (`+ObjectsSQL+`) objects JOIN pg_catalog.pg_namespace ON nspname = 'pgfanout'
		WHERE objects.oid <> ALL ($1) AND owner <> nspowner AND pg_catalog.current_setting('is_superuser')::bool`, existingOIDs).Scan(&script)
	if err == nil && script != "" {
		_, err = conn.Exec(ctx, script)
	}
	return err
}

func (s *Schema) applyStep(ctx context.Context, conn *pgx.Conn, next step) error {
	for _, statement := range s.UnqualifiedStatements {
		next.sql = strings.ReplaceAll(next.sql, statement+";", statement+" WHERE true;")
	}
	_, err := conn.Exec(ctx, next.sql)
	digest := ""
	if err == nil && next.name == functionsName {
		digest, err = readFunctionDigest(ctx, conn, next.sql)
	}
	if err != nil {
		return err
	}
	_, err = conn.Exec(ctx, "INSERT INTO pgfanout."+s.HistoryTable+" VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET digest = $2", next.name, digest)
	return err
}

func (s *Schema) applyOptionalStep(ctx context.Context, conn *pgx.Conn, next step) error {
	_, err := conn.Exec(ctx, "DO "+pg.QuoteLiteral(fmt.Sprintf(`BEGIN SET LOCAL lock_timeout = '10ms'; EXECUTE %s; EXECUTE %s;
		INSERT INTO pgfanout.%s VALUES (%s, ''); EXCEPTION WHEN lock_not_available THEN END`, pg.QuoteLiteral(next.sql), pg.QuoteLiteral(lockTimeoutSQL), s.HistoryTable, pg.QuoteLiteral(next.name))))
	return err
}

// listPendingMigrations also returns the result of readHistory.
func (s *Schema) listPendingMigrations(ctx context.Context, conn *pgx.Conn) ([]step, map[string]string, error) {
	isInstalled, err := s.IsInstalled(ctx, conn)
	if err != nil {
		return nil, nil, err
	}
	digests, err := s.readHistory(ctx, conn)
	if err != nil {
		return nil, nil, err
	}
	migrations, err := s.readFiles("migrations")
	if err != nil {
		return nil, nil, err
	}
	restoredCount := 0
	if isInstalled && len(digests) == 0 {
		if restoredCount, err = countRestoredMigrations(ctx, conn, migrations); err != nil {
			return nil, nil, err
		}
	}
	var pending []step
	for index, next := range migrations {
		if index < restoredCount {
			next.sql = ""
		}
		_, isApplied := digests[next.name]
		if !isApplied && (index > 0 || !isInstalled) {
			pending = append(pending, next)
		}
	}
	return pending, digests, nil
}

func (s *Schema) listPendingSteps(ctx context.Context, conn *pgx.Conn) ([]step, error) {
	pending, digests, err := s.listPendingMigrations(ctx, conn)
	if err != nil {
		return nil, err
	}
	functions, err := s.readFiles("functions")
	if err != nil || len(functions) == 0 {
		return pending, err
	}
	var source strings.Builder
	for _, file := range functions {
		source.WriteString(file.sql + ";\n")
	}
	digest, err := readFunctionDigest(ctx, conn, source.String())
	if slices.ContainsFunc(pending, s.isRequiredMigration) || digest != digests[functionsName] {
		pending = append(pending, step{name: functionsName, sql: source.String()})
	}
	return pending, err
}

// readHistory returns the digests of the applied steps by name.
func (s *Schema) readHistory(ctx context.Context, conn *pgx.Conn) (map[string]string, error) {
	exists, err := hasTable(ctx, conn, s.HistoryTable)
	if err != nil || !exists {
		return nil, err
	}
	var digests map[string]string
	err = conn.QueryRow(ctx, "SELECT pg_catalog.json_object_agg(name, digest) FROM pgfanout."+s.HistoryTable).Scan(&digests)
	return digests, err
}

// readFiles returns the SQL files of a directory, sorted by name.
func (s *Schema) readFiles(directory string) ([]step, error) {
	paths, err := fs.Glob(s.Files, directory+"/*.sql")
	if err != nil {
		return nil, err
	}
	steps := make([]step, len(paths))
	for index, filePath := range paths {
		text, err := fs.ReadFile(s.Files, filePath)
		if err != nil {
			return nil, err
		}
		steps[index] = step{name: path.Base(filePath), sql: string(text)}
	}
	return steps, nil
}

// readFunctionDigest returns a digest of source together with the functions that the server has.
func readFunctionDigest(ctx context.Context, conn *pgx.Conn, source string) (digest string, err error) {
	err = conn.QueryRow(ctx, `SELECT pg_catalog.encode(pg_catalog.sha256($1::bytea || pg_catalog.textsend(ARRAY(
			SELECT pg_catalog.concat(p.proname, p.proconfig, p.prosrc)
			FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = p.pronamespace
			WHERE n.nspname = 'pgfanout' AND p.proname NOT LIKE 'execute\_as\_owner\_%' ORDER BY 1)::text)), 'hex')`, []byte(source)).Scan(&digest)
	return digest, err
}

// hasTable queries the catalog, because to_regclass can use a cache that predates an advisory lock.
func hasTable(ctx context.Context, conn *pgx.Conn, name string) (exists bool, err error) {
	err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_catalog.pg_tables WHERE schemaname = 'pgfanout' AND tablename = $1)", name).Scan(&exists)
	return exists, err
}
