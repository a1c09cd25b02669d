package migration

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/sqlconn"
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

var functionNamePattern = regexp.MustCompile(`(?:FUNCTION|PROCEDURE) (?:IF EXISTS )?pgfanout\.(\w+)`)

func listFunctionNames(files []step) (names []string) {
	for _, file := range files {
		for _, match := range functionNamePattern.FindAllStringSubmatch(file.sql, -1) {
			names = append(names, match[1])
		}
	}
	return names
}

// dropFunctionsSQL drops the executors and the functions whose names are in the array %s, after the domain and the triggers that call one.
const dropFunctionsSQL = `DROP DOMAIN IF EXISTS pgfanout.guard, pgfanout.name_guard; DO $$ DECLARE
	own constant oid[] := ARRAY(SELECT oid FROM pg_proc WHERE pronamespace = to_regnamespace('pgfanout') AND (proname = ANY ('{%s}') OR proname ^@ 'execute_as_owner_'));
	statement text;
BEGIN
	FOR statement IN SELECT format('DROP TRIGGER %%I ON %%s', tgname, tgrelid::regclass) FROM pg_trigger WHERE tgfoid = ANY (own)
		UNION ALL SELECT 'DROP ROUTINE ' || unnest(own)::regprocedure
	LOOP
		EXECUTE statement;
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
	migrations, err := s.readFiles("migrations")
	if err != nil {
		return err
	}
	script := s.LockSQL + "; SET LOCAL lock_timeout = '10s';" + sqlconn.LimitLockWaitsSQL + ";" + sqlconn.FormatEventTriggerSuppression(true)
	if functionNames := listFunctionNames(functions); len(functionNames) > 0 {
		script += fmt.Sprintf(dropFunctionsSQL, strings.Join(append(functionNames, s.FormerFunctions...), ","))
	}
	script += "DROP TABLE IF EXISTS " + strings.Join(tables, ", ") + ";"
	// A migration creates only a function on which a table depends.
	for _, name := range listFunctionNames(migrations) {
		script += "DROP FUNCTION IF EXISTS pgfanout." + name + ";"
	}
	script += "DO $$ BEGIN DROP SCHEMA IF EXISTS pgfanout; EXCEPTION WHEN dependent_objects_still_exist THEN END $$"
	if _, err := conn.Exec(ctx, script); err != nil {
		if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && serverError.Detail != "" {
			err = fmt.Errorf("%w: %s", err, serverError.Detail)
		}
		return fmt.Errorf("drop the schema pgfanout: %w", err)
	}
	return nil
}
