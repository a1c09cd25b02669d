package alter

import (
	"cmp"
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// sortByInheritance puts the change of a parent before those of its children. A child that has been linked by INHERIT
// can lose a column or a constraint only after its parents have.
func sortByInheritance(changes []*schema.TableChange) {
	depths := map[pg.OID]int{}
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for _, change := range changes {
			for _, link := range change.Inheritance {
				if depth := depths[link.ParentOID] + 1; link.State != schema.LinkRemoved && depth > depths[change.GetTableOID()] && depth <= len(changes) {
					depths[change.GetTableOID()], hasGrown = depth, true
				}
			}
		}
	}
	slices.SortStableFunc(changes, func(a, b *schema.TableChange) int { return depths[a.GetTableOID()] - depths[b.GetTableOID()] })
}

// adaptToInheritance returns statements, with those that their column changes need in an inheritance tree.
func (e *ddlRunner) adaptToInheritance(statements []ddl.Statement) (adapted []ddl.Statement, err error) {
	isKept := map[string]bool{}
	for _, statement := range statements {
		replacements := []ddl.Statement{statement}
		switch {
		case statement.RemovedColumn != nil:
			replacements, err = e.adaptColumnRemoval(statement)
			isKept[statement.RemovedColumn.Name] = len(replacements) > 1
		case statement.InheritedColumn != nil && isKept[statement.InheritedColumn.Column.Name]:
			replacements[0], err = ddl.MatchChildColumn(e.SessionContext, e.Store.Conn, statement)
		case statement.IsConversion:
			replacements, err = e.adaptConversion(statement)
		}
		if err == nil && statement.RenamedColumn != nil && len(replacements) == 1 {
			replacements, err = e.adaptRename(statement)
		}
		if err != nil {
			return nil, err
		}
		adapted = append(adapted, replacements...)
	}
	return adapted, nil
}

// adaptRename repeats a rename in the other parents from which a descendant inherits the column. It does so only if the
// publisher has dropped the column from each of them, for a retired one, or has renamed it there in the same message.
func (e *ddlRunner) adaptRename(statement ddl.Statement) ([]ddl.Statement, error) {
	rename, isRetired, unchanged := statement.RenamedColumn, statement.RemovedColumn != nil, []ddl.Statement{statement}
	otherLinks, err := ddl.ReadOtherParentLinks(e.SessionContext, e.Store.Conn, rename)
	if err != nil {
		return nil, err
	}
	statements := []ddl.Statement{statement}
	var links []ddl.InheritanceLink
	for _, link := range otherLinks {
		isRepeated := slices.ContainsFunc(links, func(other ddl.InheritanceLink) bool { return other.ParentOID == link.ParentOID })
		if links = append(links, link.InheritanceLink); isRepeated {
			continue
		}
		histories, err := e.Store.ReadColumnHistories(e.SessionContext, []pg.OID{link.ParentOID})
		isDropped := histories[store.ColumnID{Table: link.ParentOID, Number: link.ColumnNumber}].IsDropped
		isRenamed := slices.ContainsFunc(e.messageChanges, func(change *schema.TableChange) bool {
			return rename.IsMadeBy(change) && change.After.Table.Name == link.ParentName
		})
		if err != nil || link.IsInherited || isDropped != isRetired || !isRetired && !isRenamed {
			return unchanged, err
		}
		repetition := ddl.Statement{SQL: rename.FormatSQL(link.ParentSQL), HierarchyRoot: link.ParentSQL, RetiredColumn: statement.RetiredColumn}
		if isRetired {
			repetition.RemovedColumn = &ddl.ColumnRemoval{OwnerOID: link.ParentOID, OwnerNumber: link.ColumnNumber, OwnerSQL: link.ParentSQL, Name: rename.From, RetiredName: rename.To}
			if adapted, err := e.adaptColumnRemoval(repetition); len(adapted) != 1 || err != nil { // a child of that parent keeps the column
				return unchanged, err
			}
		}
		statements = append(statements, ddl.Statement{SQL: store.GetFormerColumnSQL(link.ParentOID, link.ColumnNumber, rename.From, isRetired), IsInternal: true}, repetition)
	}
	return ddl.SuspendLinks(links, statements...), nil
}

func (e *ddlRunner) adaptConversion(statement ddl.Statement) (statements []ddl.Statement, err error) {
	links, err := ddl.ReadInheritanceLinks(e.SessionContext, e.Store.Conn, statement.Subject.Relation)
	if len(links) > 0 {
		statements, err = ddl.AlignNotNullNames(e.SessionContext, e.Store.Conn, statement.Subject, links)
	}
	return append(statements, statement), err
}

// adaptColumnRemoval excludes the children that keep a column which their parent loses, as after LIKE and INHERIT or DROP COLUMN with ONLY.
func (e *ddlRunner) adaptColumnRemoval(statement ddl.Statement) ([]ddl.Statement, error) {
	removal, unchanged := statement.RemovedColumn, []ddl.Statement{statement}
	links, err := ddl.ReadInheritanceLinks(e.SessionContext, e.Store.Conn, removal.OwnerOID)
	if len(links) == 0 {
		return unchanged, err
	}
	keepsColumn, err := e.readColumnRetention(removal)
	if isKept, isWritten := keepsColumn[removal.OwnerOID]; isKept || !isWritten {
		return unchanged, err
	}
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for _, link := range links {
			switch isKept, isWritten := keepsColumn[link.ChildOID]; {
			case isKept || !keepsColumn[link.ParentOID]:
			case isWritten: // the publisher lacks this link, which requireWholeHierarchy reports
				return unchanged, nil
			default:
				keepsColumn[link.ChildOID], hasGrown = true, true
			}
		}
	}
	links = slices.DeleteFunc(links, func(link ddl.InheritanceLink) bool { return !keepsColumn[link.ChildOID] || keepsColumn[link.ParentOID] })
	return ddl.ExcludeChildren(e.SessionContext, e.Store.Conn, statement, links)
}

// readColumnRetention returns, for each table at or below the owner of removal that receives rows, whether the publisher may still have its column.
func (e *ddlRunner) readColumnRetention(removal *ddl.ColumnRemoval) (map[pg.OID]bool, error) {
	names, err := e.Store.ListWrittenTables(e.SessionContext, removal.OwnerSQL)
	keeperNames := names
	if err == nil && removal.RetiredName != "" {
		keeperNames, err = e.listRetiredColumnReceivers(removal.OwnerSQL, removal.Name)
	}
	if err != nil {
		return nil, err
	}
	isKeeper := map[schema.TableName]bool{}
	for _, name := range keeperNames {
		isKeeper[name] = true
	}
	for _, change := range e.messageChanges {
		if change.After != nil && ddl.DropsColumn(change, removal.Name) {
			isKeeper[change.After.Table.Name] = false
		}
	}
	descendants, err := e.readDescendants(removal.OwnerOID)
	keepsColumn := map[pg.OID]bool{}
	for _, name := range names {
		keepsColumn[cmp.Or(descendants[name].OID, removal.OwnerOID)] = isKeeper[name]
	}
	return keepsColumn, err
}

// listRetiredColumnReceivers returns the tables at or below rootSQL that published a retired column before the entry, and have not dropped it since.
func (e *ddlRunner) listRetiredColumnReceivers(rootSQL, column string) ([]schema.TableName, error) {
	if e.getSettings().Generation == 0 { // a resync has no position
		return e.listColumnReceivers(rootSQL, column)
	}
	names, err := e.Store.ListTablesWithoutSourceDrop(e.SessionContext, rootSQL, column)
	if len(names) == 0 {
		return nil, err
	}
	isPublished, err := e.listTargets(e.SessionContext, 0, []byte(column))
	return slices.DeleteFunc(names, func(name schema.TableName) bool { return !isPublished[name] }), err
}

// listColumnReceivers omits the tables that a resync gives another column of that name, and so have dropped this one in the skipped range.
func (e *ddlRunner) listColumnReceivers(rootSQL, column string) ([]schema.TableName, error) {
	names, err := e.Store.ListColumnReceivers(e.SessionContext, rootSQL, column)
	return slices.DeleteFunc(names, func(name schema.TableName) bool {
		return e.getSettings().Generation == 0 && slices.Contains(e.schema.lackedColumns[name], column)
	}), err
}
