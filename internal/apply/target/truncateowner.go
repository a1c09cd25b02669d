package target

import (
	"cmp"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
)

// queueTruncate queues one TRUNCATE for the tables of each owner whose executor must run its triggers, and one for the others.
func (w *Writer) queueTruncate(tables []*Table) {
	executors := map[string]*executor{}
	for _, table := range tables {
		w.guardTruncation(table)
		if table.executorRole == roleOwner && table.triggerKinds&Truncate != 0 {
			executors[table.definition.relation.AssumableOwner] = table.executor
		}
	}
	var order []*executor
	groups := map[*executor][]*Table{}
	for _, table := range tables {
		var e *executor
		if relation := &table.definition.relation; relation.IsWritableByOwner {
			e = executors[relation.AssumableOwner]
		}
		if groups[e] == nil {
			order = append(order, e)
		}
		groups[e] = append(groups[e], table)
	}
	for _, e := range order {
		w.queueTruncateStatement(groups[e], e, len(order) > 1)
	}
}

// queueTruncateStatement uses e unless that is nil. One statement has one role, so tables of several owners leave it unchanged.
func (w *Writer) queueTruncateStatement(tables []*Table, e *executor, isDivided bool) {
	var names []string
	var codeContext CodeContext
	hasOneRole := true
	for _, table := range tables {
		relation := &table.definition.relation
		names = append(names, table.name)
		hasOneRole = hasOneRole && relation.AssumableOwner == tables[0].definition.relation.AssumableOwner && relation.IsWritableByOwner
		codeContext = cmp.Or(codeContext, table.getCodeContext(Truncate))
		if table.QueryKinds&Truncate != 0 {
			w.setPlannerMode(plannerDefault)
		}
	}
	if !hasOneRole || e != nil {
		codeContext.role = ""
	}
	// Before version 17, rebuilding an index inlines its functions with the session's search_path.
	codeContext.hasUserSearchPath = slices.ContainsFunc(tables, (*Table).HasCode)
	truncation := &Truncation{Tables: tables}
	for _, table := range tables {
		if table.confinesDeletion() && truncation.canDelete() {
			w.useExecutor(table.executor)
		}
	}
	sql := truncation.formatStatement(slices.Compact(names))
	if e != nil {
		w.useExecutor(e)
		sql = e.formatCall(pg.QuoteLiteral(sql), false)
	}
	if isDivided {
		sql = addForeignKeyRemedy(sql, tables)
	}
	_ = w.queueInContext(codeContext, func() error {
		w.Conn.Queue(sql)
		return nil
	})
}

// addForeignKeyRemedy wraps the statement that truncates tables separately from others.
func addForeignKeyRemedy(sql string, tables []*Table) string {
	return "DO " + pg.QuoteLiteral(fmt.Sprintf(`BEGIN EXECUTE %s; EXCEPTION WHEN feature_not_supported THEN
		PERFORM pgfanout.raise_failure(%s, nspname, relname, 'a foreign key needs one TRUNCATE for two tables, but the triggers of each must run as its owner',
			format('ALTER TABLE %%I.%%I DROP CONSTRAINT %%I', nspname, relname, conname))
		FROM pg_constraint JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid = relnamespace
		WHERE confrelid = ANY ('{%s}') AND conrelid <> ALL ('{%[3]s}') AND conparentid = 0;
		RAISE; END`, pg.QuoteLiteral(sql), pg.QuoteLiteral(string(failure.CodeSubscriberSchema)), joinMemberOIDs(tables)))
}
