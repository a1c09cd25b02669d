package apply

import (
	"errors"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// ownedTableSQL selects a replicated table of the subscription $1 that the role $2 owns, if that may create tables in the schema $3.
const ownedTableSQL = `SELECT c.oid FROM pgfanout.replicated_tables JOIN pg_class c ON c.oid = table_oid
	WHERE subscription_id = $1 AND pg_get_userbyid(relowner) = $2::text AND has_schema_privilege(relowner, $3::text, 'CREATE') ORDER BY relforcerowsecurity LIMIT 1`

// transferToTypeOwner gives a table that has just been created to the less privileged role whose code its types call, if that role owns a
// replicated table and may create tables in the schema. It could then also have received the rows by creating the table itself (store.Store.IsOwnerTrusted).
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
	var createdOID, ownedOID pg.OID
	if err := e.store.Conn.QueryRow(e.sessionContext, "SELECT $1::text::regclass::oid", created.Name.Quote()).Scan(&createdOID); err != nil {
		return err
	}
	owner, err := target.FindTypeOwner(e.sessionContext, e.store.Conn, createdOID, typeNames)
	if owner == "" {
		return err
	}
	var sql string
	err = e.store.Conn.QueryRow(e.sessionContext, ownedTableSQL, e.store.ID, owner, created.Name.Namespace).Scan(&ownedOID)
	if err == nil {
		err = e.store.Conn.QueryRow(e.sessionContext, ownerTransferSQL, ownedOID, created.Name.Quote(), created.Name.Namespace).Scan(&sql)
	}
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if sql == "" {
		return err
	}
	return e.executeStatement(ddl.Statement{SQL: sql})
}
