package target

import (
	"cmp"
	"slices"
	"strings"
)

// Truncation is a TRUNCATE of the publisher.
type Truncation struct {
	Tables           []*Table
	RestartsIdentity bool
	// IsRepeated reports that the subscriber's transaction has already truncated all of Tables.
	IsRepeated bool
}

// getCodeContext returns the context for the triggers. One statement has one role, so tables of several owners leave it unchanged.
func (t *Truncation) getCodeContext() (codeContext CodeContext) {
	hasOneRole := true
	for _, table := range t.Tables {
		relation := &table.definition.relation
		hasOneRole = hasOneRole && relation.AssumableOwner == t.Tables[0].definition.relation.AssumableOwner && relation.IsWritableByOwner
		codeContext = cmp.Or(codeContext, table.getCodeContext(Truncate))
	}
	if !hasOneRole {
		codeContext.role = ""
	}
	return codeContext
}

// WriteTruncation queues the statements that empty the tables. A repeated TRUNCATE becomes a DELETE of the
// rows that the transaction has written since, which replaces no files.
func (w *Writer) WriteTruncation(truncation *Truncation) {
	var names []string
	canDelete := truncation.IsRepeated && !truncation.RestartsIdentity
	for _, table := range truncation.Tables {
		names = append(names, table.name)
		canDelete = canDelete && !table.IsSequential && !table.definition.relation.MayBePublished
	}
	names = slices.Compact(names)
	if canDelete {
		for _, name := range names {
			w.Conn.Queue("DELETE FROM " + name)
		}
		return
	}
	codeContext := truncation.getCodeContext()
	if codeContext.canQuery {
		w.setPlannerMode(plannerDefault)
	}
	_ = w.queueInContext(codeContext, func() error {
		w.Conn.Queue("TRUNCATE " + strings.Join(names, ", "))
		return nil
	})
	for _, table := range truncation.Tables {
		w.Conn.Queue("SELECT pgfanout.accept_table($1::int8::oid)", int64(table.OID))
		if truncation.RestartsIdentity {
			w.Conn.Queue("SELECT pgfanout.restart_sequences($1::int8::oid)", int64(table.OID))
		}
	}
}
