package alter

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// ownedTableSQL selects a table of the role $2 that the subscription $1 writes, has been handed, or is being handed as one of $4,
// if that role may create tables in the schema $3, or schemas.
const ownedTableSQL = `SELECT oid FROM pg_class WHERE oid = ANY (ARRAY(SELECT table_oid::oid FROM pgfanout.replicated_tables WHERE subscription_id = $1
		UNION SELECT table_oid::oid FROM pgfanout.owned_objects WHERE subscription_id = $1 AND state = 'provided' UNION SELECT to_regclass(unnest($4::text[]))::oid))
	AND pg_get_userbyid(relowner) = $2::text
	AND (has_schema_privilege(relowner, $3::text, 'CREATE') OR has_database_privilege(relowner, current_database(), 'CREATE')) ORDER BY relforcerowsecurity LIMIT 1`

// transferableTreeSQL selects the table $2 and its partitions, if the subscription $1 has created that table and its columns
// other than $4, the applier's role still owns them, and they have no other parent, no child, no row security and no trigger.
const transferableTreeSQL = `WITH tree AS (SELECT * FROM pg_class WHERE oid = ANY ($2::oid || ARRAY(SELECT relid::oid FROM pg_partition_tree($2::oid))))
	SELECT oid FROM tree WHERE EXISTS (SELECT FROM pgfanout.owned_objects WHERE subscription_id = $1 AND table_oid = $2::oid AND state = 'created')
	AND NOT EXISTS (SELECT FROM tree WHERE pg_get_userbyid(relowner) <> current_user OR relrowsecurity
			OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = tree.oid AND NOT tgisinternal)
		UNION ALL SELECT FROM pg_inherits WHERE inhrelid = $2::oid OR inhparent = $2::oid AND inhrelid NOT IN (SELECT oid FROM tree)
		UNION ALL SELECT FROM pg_attribute WHERE attrelid = $2::oid AND attnum > 0 AND NOT attisdropped
			AND attname <> ALL ($4::text[]::name[]) AND attnum NOT IN (SELECT attnum FROM pgfanout.created_columns WHERE table_oid = $2::oid))`

// findTypeOwner returns the less privileged role whose code typeNames would call in a table, and a replicated table of that role.
// ownedTable is 0 unless the role could also have received the rows by creating the table itself (store.Store.IsOwnerTrusted).
func (e *ddlRunner) findTypeOwner(name schema.TableName, typeNames []string) (owner string, ownedTable pg.OID, err error) {
	var table pg.OID
	if err = e.Store.Conn.QueryRow(e.SessionContext, "SELECT $1::text::regclass::oid", name.Quote()).Scan(&table); err != nil {
		return "", 0, err
	}
	if owner, err = target.FindTypeOwner(e.SessionContext, e.Store.Conn, table, typeNames); owner == "" {
		return "", 0, err
	}
	var handedNames []string
	for _, change := range e.messageChanges {
		if change.After != nil && e.isOwnershipGranted(change.After.Table.Name) {
			handedNames = append(handedNames, change.After.Table.Name.Quote())
		}
	}
	if err = e.Store.Conn.QueryRow(e.SessionContext, ownedTableSQL, e.Store.ID, owner, name.Namespace, handedNames).Scan(&ownedTable); errors.Is(err, pgx.ErrNoRows) {
		err = nil
	}
	return owner, ownedTable, err
}

func (e *ddlRunner) transferTable(ownedTable pg.OID, name schema.TableName, typeNames []string) error {
	sql, err := e.buildOwnerTransfer(ownedTable, name, typeNames)
	if sql == "" {
		return err
	}
	return e.executeStatement(ddl.Statement{SQL: sql})
}

// transferToTypeOwner gives a table that has just been created to the role of findTypeOwner.
func (e *ddlRunner) transferToTypeOwner(created *schema.Table) error {
	var typeNames []string
	for _, column := range created.Columns {
		if column.Type.OID >= pg.FirstNormalOID {
			typeNames = append(typeNames, ddl.FormatType(column.Type, -1))
		}
	}
	if typeNames == nil {
		return nil
	}
	_, ownedTable, err := e.findTypeOwner(created.Name, typeNames)
	if ownedTable == 0 {
		return err
	}
	if err = e.transferTable(ownedTable, created.Name, typeNames); err != nil {
		return err
	}
	return e.grantSchemaUsage(ownedTable, typeNames)
}

// transferAlteredTable precedes a statement that gives columns of table the types typeNames. The role of findTypeOwner gets a table that
// the subscription has created only if that is empty or readable by the role, which could otherwise gain rows by creating a type.
func (e *ddlRunner) transferAlteredTable(table pg.OID, typeNames []string) error {
	name, err := e.readTableName(table)
	if err != nil {
		return err
	}
	owner, ownedTable, err := e.findTypeOwner(name, typeNames)
	if ownedTable == 0 {
		return err
	}
	publishedNames := []string{}
	for _, change := range e.changes {
		if change.After != nil {
			for _, column := range change.After.Table.Columns {
				publishedNames = append(publishedNames, column.Name)
			}
		}
	}
	var members []pg.OID
	var isReadable bool
	err = e.Store.Conn.QueryRow(e.SessionContext, "SELECT ARRAY("+transferableTreeSQL+"), has_table_privilege($3::text::name, $2::oid, 'SELECT')",
		e.Store.ID, table, owner, publishedNames).Scan(&members, &isReadable)
	if len(members) == 0 {
		return err
	}
	memberNames := make([]schema.TableName, len(members))
	for index, member := range members {
		if memberNames[index], err = e.readTableName(member); err != nil {
			return err
		}
	}
	if !isReadable {
		if hasRows, err := e.hasRowsIn(table, name.Quote()); hasRows || err != nil || slices.ContainsFunc(memberNames, e.awaitsRows) {
			return err
		}
	}
	for _, memberName := range memberNames {
		if err = e.transferTable(ownedTable, memberName, typeNames); err != nil {
			return err
		}
	}
	return nil
}

// awaitsRows reports whether a rewrite or a copy replaces the rows of a table, which may be empty meanwhile.
func (e *ddlRunner) awaitsRows(name schema.TableName) bool {
	return slices.ContainsFunc(e.messageChanges, func(change *schema.TableChange) bool {
		return change.After != nil && change.After.Table.Name == name && (change.Rows == schema.RowsCopied || change.HasRemoval(schema.RemovalRewritten))
	})
}

// needsBaseType follows transferAlteredTable. It reports whether statement.WithoutDomains must replace statement, because the code
// of a domain could not be confined. The publisher has already checked the values.
func (e *ddlRunner) needsBaseType(statement ddl.Statement) (bool, error) {
	if statement.WithoutDomains == nil {
		return false, nil
	}
	if owner, err := target.FindTypeOwner(e.SessionContext, e.Store.Conn, statement.AlteredTable, statement.NewTypes); owner == "" {
		return false, err
	}
	_, err := e.loadOwnerForTypes(statement)
	if _, isRefused := errors.AsType[*failure.Error](err); !isRefused {
		return false, err
	}
	return true, nil
}
