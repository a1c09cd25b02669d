package alter

import (
	"context"
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// The stream has an inheritance link only in the change of its child, and only while both tables are in the slice.
// The copy with which a table enters the slice therefore follows the links between that table and all others.

// findEnteringTables precedes every statement of a copy with a position. A returning table is retired until that copy.
func (b *tableBinder) findEnteringTables() error {
	if b.getSettings().Generation == 0 {
		return nil
	}
	tables, err := b.readTables(b.listCopiedNames()...)
	b.schema.isEntering = map[pg.OID]bool{}
	for name, change := range b.copied {
		if table := tables[name]; !change.IsPartitioned && (table == nil || !table.IsReplicated || table.Ownership.State == store.ObjectRetired) {
			b.schema.isEntering[change.GetTableOID()] = true
		}
	}
	return err
}

// readEntryLinks returns the inheritance of the slice after the entry. The definitions of a copy are those of its earlier snapshot.
func (e *Editor) readEntryLinks(ctx context.Context) ([]schema.TableChange, error) {
	return ReadBaselinePages(ctx, e.Relay.GetClient(), protocol.TargetsRequest{
		SlotRequest: protocol.SlotRequest{Subscription: e.tx.GetConnection().SubscriptionName}, LSN: e.Header.EndLSN, SelectsLinks: true,
	})
}

// followEnteringLinks follows the rows of the copy.
func (b *tableBinder) followEnteringLinks() error {
	if len(b.schema.isEntering) == 0 {
		return nil
	}
	targets, err := b.readLinks(b.SessionContext)
	if err == nil {
		err = b.removeMissedLinks(targets)
	}
	for _, target := range targets {
		for _, link := range target.Inheritance {
			if err == nil && (b.schema.isEntering[link.ParentOID] || b.schema.isEntering[target.GetTableOID()]) {
				target.Rows, link.State = schema.RowsCopied, schema.LinkAdded
				err = b.addCopiedLink(&target, link)
			}
		}
	}
	return err
}

// removeMissedLinks follows each NO INHERIT that the publisher has run while the parent was outside the slice.
func (b *tableBinder) removeMissedLinks(targets []schema.TableChange) error {
	if b.keepsPartitions() {
		return nil
	}
	var names []schema.TableName
	byName := map[schema.TableName]*schema.TableChange{}
	for index, target := range targets {
		if target.IsFullyPublished && target.After.Definition != nil {
			names = append(names, target.After.Table.Name)
			byName[target.After.Table.Name] = &targets[index]
		}
	}
	tables, err := b.Store.ListInheritingTables(b.SessionContext, names)
	enteringParents := map[pg.OID]schema.TableName{}
	for _, table := range tables {
		if table.HasChildren && b.schema.isEntering[byName[table.TableName].GetTableOID()] {
			enteringParents[table.OID] = table.TableName
		}
	}
	for _, child := range tables {
		for _, oid := range child.ParentOIDs {
			parent, isEnteringParent := enteringParents[oid]
			// The subscriber's owner has arranged a child that was never followed.
			if err == nil && isEnteringParent && child.WasFollowed &&
				!slices.ContainsFunc(byName[child.TableName].Inheritance, func(link schema.Inheritance) bool { return link.Parent == parent }) {
				err = b.separateTables((&ddl.Table{Name: child.TableName, Ancestors: []string{parent.Quote()}}).GetDetachSQL(), parent, child.TableName)
			}
		}
	}
	return err
}
