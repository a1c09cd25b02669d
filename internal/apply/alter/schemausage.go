package alter

import (
	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
)

// A table with functions is written as its owner, which has no privilege on a schema that the applier has created.

// isGrantableSchemaSQL tests whether the schema n belongs to the applier's role, and USAGE on it gives the owner of the table c access only
// to types, to its own tables, to the table named $2, and to the tables that the subscription $1 has created with privileges for it.
const isGrantableSchemaSQL = `pg_get_userbyid(n.nspowner) = current_user AND n.oid >= 16384 AND NOT EXISTS (
	SELECT FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = n.oid AND deptype = 'n' AND NOT CASE classid
		WHEN 'pg_proc'::regclass THEN (SELECT prolang = 12 AND prosrc ~ 'range_constructor' FROM pg_proc WHERE oid = objid)
		WHEN 'pg_class'::regclass THEN (SELECT member.relowner = c.relowner OR NOT has_table_privilege(c.relowner, objid, 'DELETE, TRUNCATE, TRIGGER')
			AND NOT has_any_column_privilege(c.relowner, objid, 'SELECT, INSERT, UPDATE, REFERENCES') FROM pg_class member WHERE oid = objid)
			OR objid IN (SELECT table_oid FROM pgfanout.owned_objects WHERE subscription_id = $1 AND state = 'created') OR objid = to_regclass($2)
		ELSE classid = 'pg_type'::regclass END IS TRUE)`

// usageGrantsSQL selects the GRANT statements for those of the schemas $4 that the owner of the table $3 cannot use.
const usageGrantsSQL = `SELECT coalesce(string_agg(format('GRANT USAGE ON SCHEMA %I TO %s', nspname, c.relowner::regrole), '; '), '')
	FROM pg_class c, pg_namespace n WHERE c.oid = $3 AND nspname = ANY ($4::text[]::name[])
	AND CASE WHEN has_schema_privilege(c.relowner, n.oid, 'USAGE') THEN false ELSE ` + isGrantableSchemaSQL + ` END`

// grantSchemaUsage lets the owner of a table with functions use the schemas of the runner's tables and of their types.
// newTypes lists, as SQL, the types of columns that the table is about to get.
func (e *ddlRunner) grantSchemaUsage(table pg.OID, newTypes []string) error {
	var namespaces []string
	for _, change := range e.changes {
		if change.After == nil || e.mode == config.SchemaChangesNone {
			continue
		}
		namespaces = append(namespaces, change.After.Table.Name.Namespace)
		for _, used := range change.After.Table.ListTypes() {
			namespaces = append(namespaces, used.Namespace)
		}
		for _, partition := range change.Partitions {
			namespaces = append(namespaces, partition.Name.Namespace)
		}
	}
	var sql string
	if err := e.Store.Conn.QueryRow(e.SessionContext, usageGrantsSQL, e.Store.ID, nil, table, namespaces).Scan(&sql); sql == "" {
		return err
	}
	if callsFunctions, err := e.callsFunctions(table, newTypes); !callsFunctions || err != nil {
		return err
	}
	return e.executeStatement(ddl.Statement{SQL: sql})
}

// grantParentSchemaUsage is grantSchemaUsage for the subscription's table of a change that has a Parent.
func (e *ddlRunner) grantParentSchemaUsage(change *schema.TableChange) error {
	table, err := e.readTable(change)
	if !table.Follows(change.GetTableOID()) {
		return err
	}
	return e.grantSchemaUsage(table.OID, nil)
}

func (e *ddlRunner) callsFunctions(table pg.OID, newTypes []string) (bool, error) {
	name, err := e.readTableName(table)
	if err != nil {
		return false, err
	}
	return target.CallsFunctions(e.SessionContext, e.Store.Conn, name, newTypes)
}
