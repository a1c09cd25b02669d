package apply

import (
	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
)

// recreatedSQL selects the statements that drop and create the unique indexes and CHECK constraints $2 of table $1.
const recreatedSQL = `
SELECT oid, pg_describe_object(tableoid, oid, 0), format('ALTER TABLE %s DROP CONSTRAINT %I', $3::text, conname),
	format('ALTER TABLE %s ADD CONSTRAINT %I %s', $3, conname, pg_get_constraintdef(oid))
FROM pg_constraint WHERE conrelid = $1 AND conname = ANY ($2::text[]::name[]) AND contype IN ('u', 'c') AND coninhcount = 0
	AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = conindid AND indisreplident)
UNION ALL SELECT indexrelid, pg_describe_object(c.tableoid, c.oid, 0), format('DROP INDEX %s.%I', relnamespace::regnamespace, relname), pg_get_indexdef(indexrelid)
FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = $1 AND relname = ANY ($2::text[]::name[]) AND relkind = 'i'
	AND indisunique AND indisvalid AND NOT indisreplident AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = $1 AND conindid = indexrelid)`

// suspendRecreated drops, until restoreSuspended, the constraints that the publisher's transaction has dropped and created
// again. Its rows may violate those in between.
func (e *ddlRunner) suspendRecreated(change *schema.TableChange, table *ddl.Table) error {
	names := ddl.ListRecreatedNames(change)
	if names == nil || e.mode == config.SchemaChangesNone {
		return nil
	}
	rows, _ := e.store.Conn.Query(e.sessionContext, recreatedSQL, table.OID, names, table.Name.Quote()) // CollectRows returns the error
	dependents, err := pgx.CollectRows(rows, pgx.RowToStructByPos[ddl.Dependent])
	for _, dependent := range dependents {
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
