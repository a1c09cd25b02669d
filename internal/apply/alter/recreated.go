package alter

import (
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
)

// recreatedSQL selects the statements that drop and create the unique indexes and CHECK constraints $2 of table $1. It omits those
// that may not return as they are: beside pending trigger events, with local settings, without CREATE, or with a mutable expression.
const recreatedSQL = `
WITH members AS (SELECT $1::oid AS oid UNION SELECT relid FROM pg_partition_tree($1::oid)),
candidates (catalog, oid, index, drop_sql, create_sql) AS (
	SELECT tableoid, oid, conindid, format('ALTER TABLE %s DROP CONSTRAINT %I', $3::text, conname),
		format('ALTER TABLE %s ADD CONSTRAINT %I %s', $3, conname, pg_get_constraintdef(oid))
	FROM pg_constraint WHERE conrelid = $1 AND conname = ANY ($2::text[]::name[]) AND contype IN ('u', 'c') AND coninhcount = 0
		AND (conbin IS NULL OR conbin::text !~ 'SQLVALUEFUNCTION' AND NOT EXISTS (
			SELECT FROM regexp_matches(conbin::text, 'funcid ([0-9]+)', 'g') found JOIN pg_proc p ON p.oid = found[1]::oid WHERE provolatile <> 'i'))
	UNION ALL SELECT c.tableoid, c.oid, c.oid, format('DROP INDEX %s.%I', relnamespace::regnamespace, relname), pg_get_indexdef(indexrelid)
	FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = $1 AND relname = ANY ($2::text[]::name[]) AND relkind = 'i'
		AND indisunique AND indisvalid AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = $1 AND conindid = indexrelid))
SELECT oid, pg_describe_object(catalog, oid, 0), drop_sql, create_sql FROM candidates
WHERE NOT EXISTS (SELECT FROM pg_description WHERE (classoid, objoid) = (catalog, oid))
	AND NOT EXISTS (SELECT FROM members m JOIN pg_trigger ON tgrelid = m.oid WHERE tgdeferrable
		AND tgenabled::text IN ('A', CASE current_setting('session_replication_role') WHEN 'replica' THEN 'R' ELSE 'O' END))
	AND NOT EXISTS (SELECT FROM members m JOIN pg_index ON indrelid = m.oid JOIN pg_class c ON c.oid = indexrelid
		WHERE (c.oid = index OR index IN (SELECT pg_partition_ancestors(c.oid)::oid)) AND (indisreplident OR indisclustered OR reltablespace <> 0
			OR reloptions IS NOT NULL OR obj_description(c.oid, 'pg_class') IS NOT NULL OR NOT has_schema_privilege(relnamespace, 'CREATE')))`

// suspendRecreated drops, until restoreSuspended, the constraints that the publisher's transaction has dropped and created
// again. Its rows may violate those in between.
func (e *ddlRunner) suspendRecreated(change *schema.TableChange, table *ddl.Table) error {
	names := ddl.ListRecreatedNames(change)
	if names == nil || e.mode == config.SchemaChangesNone {
		return nil
	}
	rows, _ := e.Store.Conn.Query(e.SessionContext, recreatedSQL, table.OID, names, table.Name.Quote()) // CollectRows returns the error
	dependents, err := pgx.CollectRows(rows, pgx.RowToStructByPos[ddl.Dependent])
	for _, dependent := range dependents {
		if isExact, err := e.isRecreatedExactly(table.OID, dependent.DropSQL, newRestoration(dependent.CreateSQL, table.OID)); err != nil {
			return err
		} else if !isExact {
			continue
		}
		if refusal, err := e.tryStatement(dependent.DropSQL); err != nil {
			return err
		} else if refusal == nil {
			e.catalog = nil
			e.schema.suspendedDependents = append(e.schema.suspendedDependents,
				ddl.ReplacedDependent{Dependent: dependent, Subject: ddl.Subject{Relation: table.OID}, IsRequired: true})
		}
	}
	return err
}

// referencesSQL lists the user-defined operators and functions of each constraint and index of table $1 and of its partitions.
const referencesSQL = `
WITH members AS (SELECT $1::oid AS member UNION SELECT relid FROM pg_partition_tree($1::oid))
SELECT ARRAY(SELECT DISTINCT ROW(member, name, refclassid, refobjid)::text FROM members, LATERAL (
		SELECT tableoid, oid, conname FROM pg_constraint WHERE conrelid = member
		UNION ALL SELECT c.tableoid, c.oid, relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = member) objects (class, id, name)
	JOIN pg_depend ON (classid, objid) = (class, id) WHERE refclassid IN ('pg_operator'::regclass, 'pg_proc'::regclass) ORDER BY 1)`

// isRecreatedExactly reports whether creation, after dropSQL, gives the constraints and indexes of table the operators and
// functions that they have now. A statement with AddsCode is parsed with the user's search_path, which can hide those or lack them.
// The attempt is rolled back.
func (e *ddlRunner) isRecreatedExactly(table pg.OID, dropSQL string, creation ddl.Statement) (isExact bool, err error) {
	if canParse, err := e.canParseAgain(table, creation.SQL); !canParse {
		return false, err
	}
	if !creation.AddsCode {
		return true, nil
	}
	err = sqlconn.RunInTransaction(e.SessionContext, e.Store.Conn, "", func() error {
		var expected, actual []string
		err := e.Store.Conn.QueryRow(e.SessionContext, referencesSQL, table).Scan(&expected)
		if err == nil {
			err = e.executeSQL(dropSQL)
		}
		if err == nil {
			_, err = e.executeScan(creation)
		}
		if err == nil {
			err = e.Store.Conn.QueryRow(e.SessionContext, referencesSQL, table).Scan(&actual)
		}
		isExact = err == nil && slices.Equal(expected, actual)
		return err
	})
	if sqlconn.GetErrorCode(err) != "" && isRefusal(err) {
		return false, nil
	}
	return isExact, err
}
