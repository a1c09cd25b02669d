package publication

import (
	"errors"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// appendDepartedRows is routeRemovedSources for the partitions that are published under their own names. Their changes
// precede the entry's SchemaChange message, which retires them.
func (f *Filter) appendDepartedRows(dst []byte) ([]byte, error) {
	departed := map[pg.OID]*Table{}
	for oid, target := range f.details.replaced.byOID {
		_, isPublished := f.slice.findMember(oid)
		isKept := f.KeepsPartitions || target.Actions&schema.ActionDelete == 0
		if isKept && !isPublished && !target.IsPartitioned && !f.isAwaitingCopy(target) && f.hasLostAncestor(target.members[oid]) {
			departed[oid] = target
		}
	}
	if len(departed) == 0 || !f.canReadRemovedRows() {
		return dst, nil
	}
	defer f.discardRoutes()
	err := f.visitEntry(func(message entry.Message, table *schema.Table) (err error) {
		target, kind := departed[table.OID], message.GetKind()
		switch {
		case target == nil || table.Origin&schema.OriginDetached != 0 || kind == entry.MessageFill || kind == entry.MessageRefill:
			return nil
		case kind == entry.MessageFailure || table.Origin&schema.OriginRefill != 0:
			delete(departed, table.OID) // the subscriber keeps the rows from before that
			return nil
		case f.routes[table.ID] == nil:
			f.addRoute(target.newRoute(target.Sources[0], table, false))
		}
		if r := f.routes[table.ID]; kind.IsRow() {
			dst, err = f.processRow(dst, message)
		} else if target.Actions&schema.ActionTruncate != 0 {
			dst = entry.AppendTruncate(f.defineOutput(dst, r), entry.Truncate{Tables: []schema.TableID{r.output.ID}})
		}
		if err == nil {
			dst, err = f.EntryReader.FlushOutput(dst)
		}
		return err
	})
	if errors.Is(err, ErrMissingRows) {
		return dst, nil
	}
	return dst, err
}

// hasLostAncestor reports whether the open entry's change has dropped a partition, or detached it at any level.
func (d *changeDescriber) hasLostAncestor(earlier schema.Relation) bool {
	for _, ancestor := range listAncestors(d.details.previousState, earlier) {
		if ancestor.Parent != 0 && d.state.Relations.Get(ancestor.Table.OID).Parent != ancestor.Parent {
			return true
		}
	}
	return false
}
