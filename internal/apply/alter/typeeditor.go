package alter

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// bindTypes decides which types of catalog follow those of the publisher, and which of them the subscription owns.
func (e *ddlRunner) bindTypes(catalog *ddl.Catalog) error {
	var oids []pg.OID
	for _, existing := range catalog.Types {
		if existing.Kind != schema.KindPseudo {
			oids = append(oids, existing.OID)
		}
	}
	// Under schema_changes = "none" the operator replaces types, so only their names count.
	if publisherOIDs := ddl.ListTypeOIDs(e.changes); e.mode != config.SchemaChangesNone && len(oids)+len(publisherOIDs) > 0 {
		catalog.StoreID = e.Store.ID
		records, err := e.Store.ReadTypeRecords(e.SessionContext, oids, publisherOIDs)
		if err == nil {
			err = catalog.AddTypeRecords(e.SessionContext, e.Store.Conn, records)
		}
		if err != nil {
			return err
		}
	}
	catalog.BindTypes(e.changes, func(change *schema.TableChange, table *ddl.Table) bool {
		return table.Follows(change.GetTableOID()) || change.IsListed || e.isOwnershipGranted(table.Name)
	})
	return nil
}

// typeEditor renames types and adds enum labels.
type typeEditor struct{ *ddlRunner }

// renameTypes leaves the types as they are under schema_changes = "none", where a renamed label needs a copy.
func (e typeEditor) renameTypes() error {
	if e.mode != config.SchemaChangesNone {
		return e.runRequired(func(g *ddl.Generator) {
			g.RenameTypes(e.changes...)
			e.typeStatements = g.Statements
			e.schema.hasRenamedType = e.schema.hasRenamedType || len(g.Statements) > 0
			g.RecordSourceTypes(e.changes...)
		})
	}
	for _, change := range e.changes {
		if change.Parent != nil || !change.HasRenamedLabel() {
			continue
		}
		generator, err := e.selectChanges(change).generateStatements(func(g *ddl.Generator) { g.RenameTypes(change) })
		if err != nil {
			return err
		}
		if len(generator.Statements)+len(generator.CopyReasons)+len(generator.PendingCopyReasons) == 0 {
			continue
		}
		copyReason := ddl.CopyReason{Change: change, Text: "an enum label was renamed"}
		if change.Rows == schema.RowsKept {
			return e.reportCopyReason(copyReason)
		} else if err = e.deferToCopy(copyReason); err != nil {
			return err
		}
	}
	return nil
}

// requireOwnTypes refuses statements that depend on a type of the subscriber's own.
func (e *ddlRunner) requireOwnTypes(generator *ddl.Generator) error {
	if len(generator.ConflictingTypes) > 0 {
		occupant := generator.ConflictingTypes[0]
		kind := "TYPE"
		if occupant.Kind == schema.KindPseudo {
			kind = "TABLE"
		}
		return failure.New(failure.CodeSubscriberSchema, "a column needs type %s, and the subscriber has a different type of that name", occupant.Name).
			WithRepairSQL(fmt.Sprintf("ALTER %s %s RENAME TO %s", kind, occupant.Name.Quote(), pg.QuoteIdentifier(ddl.FormatSuffixedName(occupant.Name.Name, "local", occupant.OID))))
	}
	if len(generator.LocalTypes) == 0 {
		return nil
	}
	local := generator.LocalTypes[0]
	handover := store.Ownership{State: store.ObjectProvided, PublisherOID: local.Ownership.PublisherOID}
	return failure.New(failure.CodeSubscriberSchema, "the publisher's type %s differs from the subscriber's own type of that name, which other tables use; "+
		"make the same change on the subscriber, or hand the type to the subscription", local.Name).
		WithRepairSQL(e.Store.ID.GetOwnershipSQL(store.ClassType, local.Name.Quote(), handover))
}

// requireUnsharedTypes refuses statements that would change the values of others. Each subscription has its own position, so
// none of them can rename a label for all.
func (e *ddlRunner) requireUnsharedTypes(generator *ddl.Generator) error {
	for _, relabeled := range slices.Concat(generator.RelabeledTypes, generator.TypesWithRenamedFields) {
		if names, err := e.Store.ListTypeWriters(e.SessionContext, relabeled.OID); err != nil {
			return err
		} else if len(names) > 0 {
			return failure.New(failure.CodeSubscriberSchema, "the publisher has renamed a label or a field of type %s, whose values the subscriptions %q also write; "+
				"wait until each of those has stopped at the same transaction, and then rename it once", relabeled.Name, names).
				WithRepairSQL(ddl.FormatScript(generator.Statements))
		}
	}
	for _, relabeled := range generator.RelabeledTypes {
		if err := e.requireSourceType(relabeled, generator); err != nil {
			return err
		}
	}
	for _, reduced := range generator.ReducedTypes {
		if columns, err := e.Store.ListForeignColumns(e.SessionContext, reduced.OID); err != nil {
			return err
		} else if len(columns) > 0 {
			return failure.New(failure.CodeSubscriberSchema, "the publisher has dropped a field of type %s, which would also erase it in: %s; "+
				"save those values or give those columns another type first", reduced.Name, strings.Join(columns, ", ")).
				WithRepairSQL(ddl.FormatScript(generator.Statements))
		}
	}
	return nil
}

// requireSourceType refuses to rename a label in a replicated column that has another type on the publisher.
func (e *ddlRunner) requireSourceType(relabeled *ddl.Type, generator *ddl.Generator) error {
	users, err := e.Store.ListTypeUsers(e.SessionContext, relabeled.OID)
	isFollowing := map[string]bool{}
	for _, user := range users {
		isFollowing[user.Description] = isFollowing[user.Description] || ddl.HasSourceType(e.messageChanges, relabeled, user)
	}
	if users = slices.DeleteFunc(users, func(user store.TypeUser) bool { return isFollowing[user.Description] }); len(users) == 0 {
		return err
	}
	slice, err := e.listSliceTables() // release 0.2 did not record that a table has left it
	var columns []string
	for _, user := range users {
		if ContainsTable(slice, sessionerror.ToUTF8(e.info.Encoding, user.Quote())) {
			columns = append(columns, user.Description)
		}
	}
	if len(columns) == 0 {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "the publisher has renamed a label of type %s, which it does not publish as the type of: %s; "+
		"give those columns another type, or rename the label if they are no longer published", relabeled.Name, strings.Join(columns, ", ")).
		WithRepairSQL(ddl.FormatScript(generator.Statements))
}
