package direct

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// lockFirstTables precedes the entry's first exclusive lock, which message may take.
func (w *entryWriter) lockFirstTables(message entry.Message) error {
	if w.lockOrder == nil || w.writer == nil {
		return nil
	}
	if err := w.sendPart(); err != nil {
		return err
	}
	w.writer.Conn.Queue(sqlconn.LimitLockWaitsSQL)
	names := w.lockOrder.TakeTables()
	w.lockOrder = nil
	if w.hasEarlyLocks = len(names) > 0; !w.hasEarlyLocks {
		return nil
	}
	altered, err := entry.ListAlteredTables(message, func(id schema.TableID) schema.TableName { return cmp.Or(w.tables.GetSource(id), &schema.Table{}).Name })
	if err != nil {
		return err
	}
	var rows []string
	for index, name := range slices.Concat(names, altered, w.copy.alteredTables) {
		rows = append(rows, fmt.Sprintf("(%d, %s, %s)", index, pg.QuoteLiteral(name.Namespace), pg.QuoteLiteral(name.Name)))
	}
	w.writer.Conn.ParseUnnamed(`SELECT pgfanout.lock_tables(ARRAY(SELECT c.oid::regclass FROM (VALUES ` + strings.Join(rows, ", ") + `) listed (ordinal, namespace, name)
		JOIN pg_namespace n ON nspname = namespace::name JOIN pg_class c ON relname = name::name AND relnamespace = n.oid WHERE relkind IN ('r', 'p') ORDER BY ordinal))`)
	w.writer.Conn.QueueUnnamed()
	for _, name := range names {
		w.writer.Conn.Queue("DO " + pg.QuoteLiteral("BEGIN LOCK TABLE ONLY "+name.Quote()+
			"; EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN NULL; END"))
	}
	return nil
}
