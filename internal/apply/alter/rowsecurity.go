package alter

import (
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// rowSecuritySQL selects the statement that enables row security on $1, or "" if that table or a child already has it.
const rowSecuritySQL = `SELECT CASE WHEN relrowsecurity OR (SELECT bool_or(relrowsecurity) FROM pg_class WHERE oid = ANY (ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = $1)))
	THEN '' ELSE format('ALTER TABLE %s.%I ENABLE ROW LEVEL SECURITY', relnamespace::regnamespace, relname) END FROM pg_class WHERE oid = $1`

// alignRowSecurity precedes the attachment of child. A query applies only the policies of the table that it names.
func (e partitionEditor) alignRowSecurity(parent, child *ddl.Table) error {
	switch {
	case slices.Contains(e.schema.detachedNames, child.Name):
		return nil
	case child.HasRowSecurity && !parent.HasRowSecurity:
		if err := e.protectAncestors(parent, child); err != nil {
			return err
		}
	}
	return e.protectPartition(parent, child.Name)
}

// unprotectedTablesSQL selects the table $2 and its descendants that lack row security, if $1 or an ancestor has it. It omits
// those that an operator has provided to the subscription $3, and the descendants that it does not own.
const unprotectedTablesSQL = `WITH RECURSIVE
	ancestors (member) AS (SELECT $1::oid UNION SELECT pg_catalog.unnest(ARRAY(SELECT inhparent FROM pg_catalog.pg_inherits WHERE inhrelid = member)) FROM ancestors),
	tree (member) AS (SELECT $2::text::pg_catalog.regclass::oid WHERE EXISTS (SELECT FROM ancestors WHERE (SELECT relrowsecurity FROM pg_catalog.pg_class WHERE oid = member))
		UNION SELECT pg_catalog.unnest(ARRAY(SELECT inhrelid FROM pg_catalog.pg_inherits WHERE inhparent = member)) FROM tree)
SELECT (SELECT nspname::text FROM pg_catalog.pg_namespace WHERE oid = relnamespace), relname::text
FROM tree, LATERAL (SELECT * FROM pg_catalog.pg_class WHERE oid = member AND NOT relrowsecurity OFFSET 0) unprotected
WHERE coalesce((SELECT pg_catalog.bool_or(state = 'created') FROM pgfanout.owned_objects WHERE subscription_id = $3 AND table_oid = member),
	member = $2::text::pg_catalog.regclass AND NOT EXISTS (SELECT FROM pgfanout.replicated_tables WHERE subscription_id = $3 AND table_oid = member))`

// protectPartition keeps a query of the table name, or of its partitions, from bypassing the row security of parent and its ancestors.
func (e partitionEditor) protectPartition(parent *ddl.Table, name schema.TableName) error {
	rows, _ := e.Store.Conn.Query(e.SessionContext, unprotectedTablesSQL, parent.OID, name.Quote(), e.Store.ID) // CollectRows returns the error
	names, err := pgx.CollectRows(rows, pgx.RowToStructByPos[schema.TableName])
	for index := 0; err == nil && index < len(names); index++ {
		err = e.runSQL(ddl.GetInheritedRowSecuritySQL(names[index]))
	}
	return err
}

// protectAncestors enables row security on the ancestors that the subscription has created, and refuses the others.
// It does nothing if child has its row security from one of them.
func (e partitionEditor) protectAncestors(parent, child *ddl.Table) error {
	oids := append([]pg.OID{parent.OID}, parent.AncestorOIDs...)
	ownerships, err := e.Store.ReadOwnerships(e.SessionContext, store.ClassRelation, oids...)
	if err != nil {
		return err
	}
	var isInherited bool
	err = e.Store.Conn.QueryRow(e.SessionContext, `SELECT EXISTS (SELECT FROM pg_catalog.pg_policy WHERE polrelid = $1 AND polname = $2)
		AND EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = ANY ($3) AND relrowsecurity)`, child.OID, ddl.InheritedPolicyName, oids).Scan(&isInherited)
	if isInherited || err != nil {
		return err
	}
	for _, oid := range slices.Backward(oids) {
		var sql string
		err = e.Store.Conn.QueryRow(e.SessionContext, rowSecuritySQL, oid).Scan(&sql)
		if sql != "" && ownerships[oid].State != store.ObjectCreated {
			return failure.New(failure.CodeSubscriberSchema, "it has row security, which a query on its new parent %s would bypass; "+
				"give the parent row security and policies, or attach the table yourself", parent.Name).WithTable(child.Name).WithRepairSQL(sql)
		}
		if sql != "" {
			err = e.runSQL(sql)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
