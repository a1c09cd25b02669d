package alter

import (
	"strings"

	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// codeWrongObjectType is the error of a statement that changes the columns of a table that was created with OF.
const codeWrongObjectType = "42809"

// requireNoTypedTable rolls back the entry, and refuses the tables of the runner's changes whose columns belong to a composite type.
func (e *ddlRunner) requireNoTypedTable() error {
	if err := e.executeSQL("ROLLBACK"); err != nil {
		return err
	}
	var names, statements []string
	for _, change := range e.changes {
		for _, version := range []*schema.SliceTable{change.Before, change.After} {
			if version != nil {
				names = append(names, version.Table.Name.Quote())
			}
		}
	}
	err := e.Store.Conn.QueryRow(e.SessionContext, `SELECT ARRAY(SELECT DISTINCT format('ALTER TABLE %s NOT OF', name) FROM unnest($1::text[]) name
		JOIN pg_class ON oid = to_regclass(name) WHERE reloftype <> 0)`, names).Scan(&statements)
	if len(statements) == 0 {
		return err
	}
	e.schema.isRepairHarmless = true
	return failure.New(failure.CodeSubscriberSchema, "its columns have changed, and it is a typed table; run the publisher's ALTER TYPE on the subscriber, or separate the table from its type").
		WithRepairSQL(strings.Join(statements, "; "))
}
