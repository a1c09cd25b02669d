package migration

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

var createTablePattern = regexp.MustCompile(`CREATE (?:UNLOGGED )?TABLE (?:IF NOT EXISTS )?(pgfanout\.\w+)`)

// ListTables returns the qualified names of the role's tables.
func (s *Schema) ListTables() ([]string, error) {
	migrations, err := s.readFiles("migrations")
	tables := []string{"pgfanout." + s.HistoryTable}
	for _, migration := range migrations {
		for _, match := range createTablePattern.FindAllStringSubmatch(migration.sql, -1) {
			tables = append(tables, match[1])
		}
	}
	return tables, err
}

// dropFunctionsSQL also covers the functions that only earlier releases had, and the domain that calls one.
const dropFunctionsSQL = `DROP DOMAIN IF EXISTS pgfanout.guard; DO $$ DECLARE signature regprocedure; BEGIN
	FOR signature IN SELECT oid FROM pg_proc WHERE pronamespace = to_regnamespace('pgfanout') LOOP
		EXECUTE 'DROP ROUTINE ' || signature;
	END LOOP;
END $$;`

// Remove drops the role's objects in one transaction, and the schema unless it holds others. It fails
// if an object of a user depends on one.
func (s *Schema) Remove(ctx context.Context, conn *pgx.Conn) error {
	tables, err := s.ListTables()
	if err != nil {
		return err
	}
	functions, err := s.readFiles("functions")
	if err != nil {
		return err
	}
	script := s.LockSQL + "; SET LOCAL lock_timeout = '10s';"
	if len(functions) > 0 {
		script += dropFunctionsSQL
	}
	script += "DROP TABLE IF EXISTS " + strings.Join(tables, ", ") + ";"
	script += "DO $$ BEGIN DROP SCHEMA IF EXISTS pgfanout; EXCEPTION WHEN dependent_objects_still_exist THEN END $$"
	if _, err := conn.Exec(ctx, script); err != nil {
		if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && serverError.Detail != "" {
			err = fmt.Errorf("%w: %s", err, serverError.Detail)
		}
		return fmt.Errorf("drop the schema pgfanout: %w", err)
	}
	return nil
}
