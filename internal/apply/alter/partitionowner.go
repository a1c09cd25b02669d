package alter

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// A partition has its parent's constraints, indexes and triggers, whose functions the parent's owner controls. They run as
// the owner of the partition, so that must not be a more privileged role.

// ownerTransferSQL selects the less privileged owner of the table $3 if the applier's role may give it the table named $2, which must be
// missing or its own. It also selects the privileges that this owner lacks for that on the schema $4, and whether it may get them.
// Under FORCE ROW LEVEL SECURITY the transfer would show the owner its rows.
const ownerTransferSQL = `SELECT c.relowner::regrole::text, lacks_usage, lacks_create, CASE WHEN lacks_usage OR lacks_create THEN ` + isGrantableSchemaSQL + ` ELSE true END
	FROM pg_class c, pg_namespace n, LATERAL (SELECT NOT has_schema_privilege(c.relowner, n.oid, 'USAGE'),
		NOT current_setting('is_superuser')::bool AND NOT has_schema_privilege(c.relowner, n.oid, 'CREATE')) privileges (lacks_usage, lacks_create)
	WHERE c.oid = $3 AND nspname = $4::text::name AND NOT relforcerowsecurity AND NOT pg_has_role(relowner, current_user, 'USAGE')
		AND pg_has_role(relowner, CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END) AND pg_has_role(relowner, 'USAGE')
		AND (SELECT pg_get_userbyid(relowner) = current_user FROM pg_class WHERE oid = to_regclass($2)) IS NOT FALSE`

// buildOwnerTransfer returns the SQL that gives the applier's table name the owner of ownedTable, or "". It grants privileges
// on the schema only if ownedTable or newTypes call functions.
func (e *ddlRunner) buildOwnerTransfer(ownedTable pg.OID, name schema.TableName, newTypes []string) (string, error) {
	var owner string
	var lacksUsage, lacksCreate, isPossible bool
	err := e.Store.Conn.QueryRow(e.SessionContext, ownerTransferSQL, e.Store.ID, name.Quote(), ownedTable, name.Namespace).Scan(&owner, &lacksUsage, &lacksCreate, &isPossible)
	if errors.Is(err, pgx.ErrNoRows) {
		return "", nil
	}
	if isPossible && (lacksUsage || lacksCreate) {
		isPossible, err = e.callsFunctions(ownedTable, newTypes)
	}
	if !isPossible || err != nil {
		return "", err
	}
	sql, namespace := "ALTER TABLE "+name.Quote()+" OWNER TO "+owner, pg.QuoteIdentifier(name.Namespace)
	if lacksCreate {
		sql = fmt.Sprintf("GRANT CREATE ON SCHEMA %s TO %s; %s; REVOKE CREATE ON SCHEMA %[1]s FROM %[2]s", namespace, owner, sql)
	}
	if lacksUsage {
		sql = fmt.Sprintf("GRANT USAGE ON SCHEMA %s TO %s; %s", namespace, owner, sql)
	}
	return sql, nil
}

// listOwnerTransfer returns the statement, if any, that gives a table of the applier the owner of its new parent.
func (e partitionEditor) listOwnerTransfer(parent *ddl.Table, name schema.TableName) ([]string, error) {
	sql, err := e.buildOwnerTransfer(parent.OID, name, nil)
	if sql == "" {
		return nil, err
	}
	return []string{sql}, nil
}

// transferToAncestorOwner gives the new parent name the owner of ancestor, if that calls functions. Its partitions then get the same owner.
func (e *ddlRunner) transferToAncestorOwner(ancestor pg.OID, name schema.TableName) error {
	if callsFunctions, err := e.callsFunctions(ancestor, nil); !callsFunctions || err != nil {
		return err
	}
	return e.transferTable(ancestor, name, nil)
}

// listAlignment is ddl.ListAlignmentStatements that first transfers a table which the subscription has created. In confined,
// the statements that evaluate the parent's expressions then run as the parent's owner.
func (e partitionEditor) listAlignment(child, parent *ddl.Table) (statements, confined []string, isLossy bool, err error) {
	alignment, isLossy, err := ddl.ListAlignmentStatements(e.SessionContext, e.Store.Conn, child, parent)
	var transfer []string
	if err == nil && child.Ownership.State == store.ObjectCreated {
		transfer, err = e.listOwnerTransfer(parent, child.Name)
	}
	hasSameOwner := len(transfer) > 0
	if err == nil && len(alignment) > 0 && !hasSameOwner {
		err = e.Store.Conn.QueryRow(e.SessionContext, "SELECT count(DISTINCT relowner) = 1 FROM pg_class WHERE oid IN ($1, $2)", child.OID, parent.OID).Scan(&hasSameOwner)
	}
	statements, confined = slices.Concat(transfer, alignment), slices.Concat(transfer, alignment)
	if err != nil || len(alignment) == 0 {
		return statements, confined, isLossy, err
	}
	owner, err := target.LoadOwnerForDDL(e.SessionContext, e.Store.Conn, parent.Name)
	for index := len(transfer); owner != nil && index < len(confined); index++ {
		confined[index] = owner.ConfineDefinition(confined[index], hasSameOwner)
	}
	return statements, confined, isLossy, err
}

// confineAttachment returns a statement with the effect of attachSQL, which evaluates the parent's index and key expressions,
// and the constraints of the key's domains.
func (e partitionEditor) confineAttachment(parent *ddl.Table, child schema.TableName, attachSQL string) (string, error) {
	var hasExpressions bool
	err := e.Store.Conn.QueryRow(e.SessionContext, `SELECT EXISTS (SELECT FROM pg_index WHERE indrelid = ANY (oids) AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
			UNION ALL SELECT FROM pg_constraint WHERE conrelid = ANY (oids) AND contype = 'c'
			UNION ALL SELECT FROM pg_partitioned_table WHERE partrelid = $1 AND partexprs IS NOT NULL
			UNION ALL SELECT FROM pg_partitioned_table JOIN pg_attribute ON attrelid = partrelid AND attnum = ANY (partattrs)
				JOIN pg_type t ON t.oid = atttypid WHERE partrelid = $1 AND (typtype IN ('d', 'c', 'r', 'm') OR typelem <> 0))
		FROM (SELECT ARRAY[$1::oid, to_regclass($2), (SELECT nullif(partdefid, 0) FROM pg_partitioned_table WHERE partrelid = $1)]::oid[] OFFSET 0) tables (oids)`,
		parent.OID, child.Quote()).Scan(&hasExpressions)
	if !hasExpressions {
		return attachSQL, err
	}
	owner, err := target.LoadOwnerForDDL(e.SessionContext, e.Store.Conn, parent.Name)
	if owner == nil {
		return attachSQL, err
	}
	return owner.ConfineForSameOwner(child, attachSQL), nil
}
