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
			if owned := g.Catalog.FindOwnedType(before); owned != nil && owned.Name == before.GetName() {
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
	isReleased := map[Name]bool{}
	for _, planned := range moves {
		isReleased[planned.from] = true
	}
	isBlocked := func(planned move[Name]) bool { return exists(planned.to) && !isReleased[planned.to] }
	for index := slices.IndexFunc(moves, isBlocked); index >= 0; index = slices.IndexFunc(moves, isBlocked) {
		moves[index].reportOccupied()
		delete(isReleased, moves[index].from)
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
