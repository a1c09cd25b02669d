package alter

import (
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
)

// checkCopiedTypes compares the types of a copy with their records, and renews those. A table that needs no statement has had
// no schema change that does so. It precedes the claims of the copy.
func (b *tableBinder) checkCopiedTypes() error {
	if b.getSettings().Generation == 0 { // no baseline is needed after a copy of all tables
		if err := b.Store.RecordPublisher(b.SessionContext, b.info.SystemID); err != nil {
			return err
		}
	}
	var changes []*schema.TableChange
	isSelected := map[pg.OID]bool{}
	for _, change := range b.copied {
		oids := ddl.ListTypeOIDs([]*schema.TableChange{change})
		if b.schema.changedTables[change.GetTableOID()] == nil && slices.ContainsFunc(oids, func(oid pg.OID) bool { return !isSelected[oid] }) {
			changes = append(changes, change)
			for _, oid := range oids {
				isSelected[oid] = true
			}
		}
	}
	editor := typeEditor{b.selectChanges(changes...)}
	if err := editor.requireNoStaleLabelReaders(); err != nil {
		return err
	}
	if err := editor.recordLabels(); err != nil || changes == nil || b.mode == config.SchemaChangesNone {
		return err
	}
	if err := editor.requireLabelOrder(); err != nil {
		return err
	}
	return editor.runRequired(func(g *ddl.Generator) { g.RecordSourceTypes(changes...) })
}
