package apply

import (
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/schema"
)

// A partition has its parent's constraints, indexes and triggers, whose functions the parent's owner controls. They run as
// the owner of the partition, so that must not be a more privileged role.

// ownerTransferSQL selects the statement that gives the table named $2 the less privileged owner of the table $1, or "" if the
// role may not do so, or the table exists and is not its own. Under FORCE ROW LEVEL SECURITY the transfer would show the owner its rows.
const ownerTransferSQL = `SELECT CASE WHEN NOT relforcerowsecurity AND NOT pg_has_role(relowner, current_user, 'USAGE')
		AND pg_has_role(relowner, CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END) AND pg_has_role(relowner, 'USAGE')
		AND (current_setting('is_superuser')::bool OR has_schema_privilege(relowner, $3::text, 'CREATE')) AND has_schema_privilege(relowner, $3::text, 'USAGE')
		AND (SELECT pg_get_userbyid(relowner) = current_user FROM pg_class WHERE oid = to_regclass($2)) IS NOT FALSE
	THEN format('ALTER TABLE %s OWNER TO %s', $2::text, relowner::regrole) ELSE '' END FROM pg_class WHERE oid = $1`

// listOwnerTransfer returns the statement, if any, that gives a table of the applier the owner of its new parent.
func (e partitionEditor) listOwnerTransfer(parent *ddl.Table, name schema.TableName) ([]string, error) {
	var sql string
	if err := e.store.Conn.QueryRow(e.sessionContext, ownerTransferSQL, parent.OID, name.Quote(), name.Namespace).Scan(&sql); sql == "" {
		return nil, err
	}
	return []string{sql}, nil
}

// listAlignment is ddl.ListAlignmentStatements that first transfers a table which the subscription has created. In confined,
// the statements that evaluate the parent's expressions then run as the parent's owner.
func (e partitionEditor) listAlignment(child, parent *ddl.Table) (statements, confined []string, isLossy bool, err error) {
	alignment, isLossy, err := ddl.ListAlignmentStatements(e.sessionContext, e.store.Conn, child, parent)
	var transfer []string
	if err == nil && child.Ownership.State == store.ObjectCreated {
		transfer, err = e.listOwnerTransfer(parent, child.Name)
	}
	hasSameOwner := len(transfer) > 0
	if err == nil && len(alignment) > 0 && !hasSameOwner {
		err = e.store.Conn.QueryRow(e.sessionContext, "SELECT count(DISTINCT relowner) = 1 FROM pg_class WHERE oid IN ($1, $2)", child.OID, parent.OID).Scan(&hasSameOwner)
	}
	statements, confined = slices.Concat(transfer, alignment), slices.Concat(transfer, alignment)
	if err != nil || len(alignment) == 0 {
		return statements, confined, isLossy, err
	}
	owner, err := target.LoadOwner(e.sessionContext, e.store.Conn, parent.Name)
	for index := len(transfer); owner != nil && index < len(confined); index++ {
		confined[index] = owner.ConfineDefinition(confined[index], hasSameOwner)
	}
	return statements, confined, isLossy, err
}

// confineAttachment returns a statement with the effect of attachSQL, which evaluates the parent's index and key expressions,
// and the constraints of the key's domains.
func (e partitionEditor) confineAttachment(parent *ddl.Table, child schema.TableName, attachSQL string) (string, error) {
	var hasExpressions bool
	err := e.store.Conn.QueryRow(e.sessionContext, `SELECT EXISTS (SELECT FROM pg_index WHERE indrelid = ANY (oids) AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
			UNION ALL SELECT FROM pg_constraint WHERE conrelid = ANY (oids) AND contype = 'c'
			UNION ALL SELECT FROM pg_partitioned_table WHERE partrelid = $1 AND partexprs IS NOT NULL
			UNION ALL SELECT FROM pg_partitioned_table JOIN pg_attribute ON attrelid = partrelid AND attnum = ANY (partattrs)
				JOIN pg_type t ON t.oid = atttypid WHERE partrelid = $1 AND (typtype IN ('d', 'c', 'r', 'm') OR typelem <> 0))
		FROM (SELECT ARRAY[$1::oid, to_regclass($2), (SELECT nullif(partdefid, 0) FROM pg_partitioned_table WHERE partrelid = $1)]::oid[] OFFSET 0) tables (oids)`,
		parent.OID, child.Quote()).Scan(&hasExpressions)
	if !hasExpressions {
		return attachSQL, err
	}
	owner, err := target.LoadOwner(e.sessionContext, e.store.Conn, parent.Name)
	if owner == nil {
		return attachSQL, err
	}
	return owner.ConfineForSameOwner(child, attachSQL), nil
}
