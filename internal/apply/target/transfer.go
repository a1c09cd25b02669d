package target

import (
	"fmt"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// ConfineTransfer returns a statement with the effect of sql, which inserts rows of sourceName into destination. sourceName is the table
// or a partition, as SQL. It runs as the table's owner only if that has code, because row security can keep the owner from writing destination.
func (t *Table) ConfineTransfer(sourceName string, destination schema.TableName, sql string) string {
	confined := fmt.Sprintf("SELECT pgfanout.execute_transfer(%d::oid, %s, %s)", t.OID, pg.QuoteLiteral(destination.Quote()), pg.QuoteLiteral(t.ConfineRead(sql)))
	switch {
	case t.hasCode:
		return confined
	case t.IsConfined():
		return t.FormatUnconfined(fmt.Sprintf("SELECT pgfanout.execute_unless_code(%s, %s, %s)", pg.QuoteLiteral(sourceName), pg.QuoteLiteral(sql), pg.QuoteLiteral(confined)))
	default:
		return t.FormatUnconfined(sql)
	}
}

// ConfineForSameOwner is ConfineStatement for DDL that also needs the ownership of the table other. It runs as the applier's
// role if that has another owner.
func (t *Table) ConfineForSameOwner(other schema.TableName, sql string) string {
	if !t.IsConfined() {
		return t.ConfineStatement(sql, false)
	}
	return "DO " + pg.QuoteLiteral(fmt.Sprintf("BEGIN EXECUTE (SELECT CASE count(DISTINCT relowner) WHEN 1 THEN %s ELSE %s END FROM pg_catalog.pg_class WHERE oid IN (%d::oid, %s::regclass)); END",
		pg.QuoteLiteral(t.ConfineStatement(sql, false)), pg.QuoteLiteral(t.FormatUnconfined(sql)), t.OID, pg.QuoteLiteral(other.Quote())))
}

// ConfineDefinition is ConfineStatement for DDL with an expression that the server has printed. That text cannot qualify the
// operator of CASE, NULLIF or IS DISTINCT FROM, so it needs the user's search_path even if it calls no function.
func (t *Table) ConfineDefinition(sql string, runsAsOwner bool) string {
	confined := &Table{Source: t.Source, OID: t.OID, definition: t.definition, hasCode: true}
	if t.IsConfined() && runsAsOwner {
		confined.executor = new(*t.executor)
		confined.executor.hasCode = true
	}
	return confined.ConfineStatement(sql, false)
}
