package apply

import (
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
)

// rowSecuritySQL selects the statement that enables row security on $1, or "" if that table or a child already has it.
const rowSecuritySQL = `SELECT CASE WHEN relrowsecurity OR (SELECT bool_or(relrowsecurity) FROM pg_class WHERE oid = ANY (ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = $1)))
	THEN '' ELSE format('ALTER TABLE %s.%I ENABLE ROW LEVEL SECURITY', relnamespace::regnamespace, relname) END FROM pg_class WHERE oid = $1`

// alignRowSecurity precedes the attachment of child. A query applies only the policies of the table that it names.
func (e partitionEditor) alignRowSecurity(parent, child *ddl.Table) error {
	switch {
	case child.HasRowSecurity == parent.HasRowSecurity || slices.Contains(e.schema.detachedNames, child.Name):
	case child.HasRowSecurity:
		return e.protectAncestors(parent, child)
	case child.Ownership.State == store.ObjectCreated:
		return e.runSQL(ddl.GetInheritedRowSecuritySQL(child.Name))
	}
	return nil
}

// protectAncestors enables row security on the ancestors that the subscription has created, and refuses the others.
func (e partitionEditor) protectAncestors(parent, child *ddl.Table) error {
	oids := append([]pg.OID{parent.OID}, parent.AncestorOIDs...)
	ownerships, err := e.store.ReadOwnerships(e.sessionContext, store.ClassRelation, oids...)
	if err != nil {
		return err
	}
	for _, oid := range slices.Backward(oids) {
		var sql string
		err = e.store.Conn.QueryRow(e.sessionContext, rowSecuritySQL, oid).Scan(&sql)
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
