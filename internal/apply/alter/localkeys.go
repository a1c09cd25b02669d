package alter

import (
	"pgfanout/internal/base/pg"
)

// A local key is a primary key that the publisher's table lacked at the last resync. Only an operator knows whether it
// is the subscriber's own, or the resync has skipped its removal.

// markLocalKeys follows the DDL of a resync, which gives the columns the publisher's names.
func (b *tableBinder) markLocalKeys() error {
	if !b.isResync {
		return nil
	}
	tables, err := b.readTables(b.listCopiedNames()...)
	if err != nil {
		return err
	}
	var oids []pg.OID
	for name, change := range b.copied {
		if table := tables[name]; table != nil && table.HasLocalKey(change.After) {
			oids = append(oids, table.OID)
		}
	}
	return b.Store.MarkLocalKeys(b.SessionContext, oids)
}
