package ddl

import (
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// getTemporaryName returns a name that an object has while others take or leave theirs.
func getTemporaryName[T pg.OID | int16](id T) string { return fmt.Sprintf("pgfanout_renamed_%d", id) }

// renameObject moves a TABLE or TYPE. A temporary name keeps a move to another schema from colliding in either.
func (g *Generator) renameObject(kind string, name, newName schema.TableName, oid pg.OID) {
	if name.Namespace != newName.Namespace && name.Name != newName.Name {
		temporary := schema.TableName{Namespace: name.Namespace, Name: getTemporaryName(oid)}
		g.renameObject(kind, name, temporary, oid)
		name = temporary
	}
	if name.Namespace != newName.Namespace {
		g.createNamespace(newName.Namespace)
		g.addStatement("ALTER %s %s SET SCHEMA %s", kind, name.Quote(), pg.QuoteIdentifier(newName.Namespace))
		name.Namespace = newName.Namespace
	}
	if name.Name != newName.Name {
		g.addStatement("ALTER %s %s RENAME TO %s", kind, name.Quote(), pg.QuoteIdentifier(newName.Name))
	}
}

// RenameNamespaces renames each schema whose objects all move to the same new one. That locks no table.
func (g *Generator) RenameNamespaces(changes ...*schema.TableChange) {
	movedOIDs := map[[2]string]map[pg.OID]bool{}
	addMove := func(oid pg.OID, from, to schema.TableName) {
		names := [2]string{from.Namespace, to.Namespace}
		if _, exists := g.Catalog.Namespaces[to.Namespace]; exists || from.Name != to.Name {
			return
		}
		if movedOIDs[names] == nil {
			movedOIDs[names] = map[pg.OID]bool{}
		}
		movedOIDs[names][oid] = true
		if len(movedOIDs[names]) == g.Catalog.Namespaces[from.Namespace] && from.Namespace != "public" {
			g.Catalog.Namespaces[to.Namespace] = len(movedOIDs[names])
			g.addStatement("ALTER SCHEMA %s RENAME TO %s", pg.QuoteIdentifier(from.Namespace), pg.QuoteIdentifier(to.Namespace))
		}
	}
	for _, change := range changes {
		if change.Before != nil && change.After != nil && g.Catalog.Tables[change.Before.Table.Name].Follows(change.GetTableOID()) {
			addMove(change.GetTableOID(), change.Before.Table.Name, change.After.Table.Name)
		}
		visitKeptTypes(change, func(before, after *schema.Type) {
			if g.Catalog.Types[before.GetName()] != nil {
				addMove(before.OID, before.GetName(), after.GetName())
			}
		})
	}
}

// move renames one of several objects that share a namespace.
type move[Name comparable] struct {
	from, to, temporary Name
	rename              func(from, to Name)
	reportOccupied      func()
}

// performMoves renames the objects whose new name is free, or becomes free by another move.
func performMoves[Name comparable](moves []move[Name], exists func(Name) bool) {
	isVacated := map[Name]bool{}
	for _, planned := range moves {
		isVacated[planned.from] = true
	}
	isBlocked := func(planned move[Name]) bool { return exists(planned.to) && !isVacated[planned.to] }
	for index := slices.IndexFunc(moves, isBlocked); index >= 0; index = slices.IndexFunc(moves, isBlocked) {
		moves[index].reportOccupied()
		delete(isVacated, moves[index].from)
		moves = slices.Delete(moves, index, index+1)
	}
	for _, planned := range moves {
		if exists(planned.to) {
			planned.rename(planned.from, planned.temporary)
		} else {
			planned.rename(planned.from, planned.to)
		}
	}
	for _, planned := range moves {
		if exists(planned.to) {
			planned.rename(planned.temporary, planned.to)
		}
	}
}

// RenameColumns gives the columns of a table their new names. It follows RenameTables and RetireColumns.
func (g *Generator) RenameColumns(change *schema.TableChange) {
	table := g.Catalog.Tables[change.After.Table.Name]
	if table == nil || change.Before == nil {
		return
	}
	var moves []move[string]
	for _, after := range change.After.Table.Columns {
		index := change.Before.Table.FindColumnByNumber(after.Number)
		if index < 0 || change.Before.Table.Columns[index].Name == after.Name {
			continue
		}
		obstacle := Obstacle{Change: change, Reason: fmt.Sprintf("a column was renamed to %q, which may lack its values on the subscriber", after.Name)}
		switch column := findRenamedColumn(table, change.Before.Table, index, after.Name); {
		case column == nil:
			g.addObstacle(obstacle)
		case column.Name != after.Name:
			switch occupant := table.FindColumn(after.Name); {
			case occupant == nil:
			case !table.IsColumnReplicated(occupant):
				obstacle.LocalColumn = after.Name
			case isLeftover(change, table, occupant):
				g.vacateColumnName(occupant)
			}
			moves = append(moves, move[string]{
				from: column.Name, to: after.Name, temporary: getTemporaryName(column.Number),
				rename:         func(from, to string) { g.renameColumn(column, from, to) },
				reportOccupied: func() { g.addObstacle(obstacle) },
			})
		}
	}
	performMoves(moves, func(name string) bool { return table.FindColumn(name) != nil })
}

// findRenamedColumn returns the subscriber's column with the values of a column of before, or nil if it is unknown.
func findRenamedColumn(table *Table, before *schema.Table, index int, newName string) *Column {
	if number, isRecorded := table.Records[before.OID][before.Columns[index].Number]; isRecorded {
		return findElement(table.Columns, func(column Column) bool { return column.Number == number })
	}
	if table.FindColumn(newName) != nil {
		return nil
	}
	return table.FindColumn(before.Columns[index].Name)
}

func (g *Generator) renameColumn(column *Column, from, to string) {
	g.addStatement("ALTER TABLE %s RENAME COLUMN %s TO %s", column.Owner, pg.QuoteIdentifier(from), pg.QuoteIdentifier(to)).HierarchyRoot = column.Owner
}

// vacateColumnName renames a column that the subscriber has kept after the publisher dropped it.
func (g *Generator) vacateColumnName(column *Column) {
	const maxPrefixLength = 50 // leaves room for the suffix within NAMEDATALEN
	name := column.Name
	column.Name = fmt.Sprintf("%s_dropped_%d", name, column.Number)
	if len(name) > maxPrefixLength {
		column.Name = fmt.Sprintf("dropped_%d", column.Number)
	}
	g.renameColumn(column, name, column.Name)
}

// isLeftover reports whether a column has the values of one that is no longer published.
func isLeftover(change *schema.TableChange, table *Table, column *Column) bool {
	numbers := table.Records[change.After.Table.OID]
	return table.IsColumnReplicated(column) &&
		!slices.ContainsFunc(change.After.Table.Columns, func(after schema.Column) bool { return numbers[after.Number] == column.Number })
}
