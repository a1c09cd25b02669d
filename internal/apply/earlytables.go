package apply

import (
	"cmp"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

var errTablesCreated = fmt.Errorf("the new tables of a copy are created, so %w", errRestart)

// earlyTableCreator replaces the application of a Copy entry that has filled the lock table. It creates the tables
// of the skipped entries, each empty and in its own transaction. The next attempt then needs no locks for their types
// and TOAST tables.
type earlyTableCreator struct {
	// usedNames has the names that earlier messages have assigned or released, and movedNamespaces the schemas between which they moved a table.
	usedNames       map[schema.TableName]bool
	movedNamespaces map[string]bool
}

func newEarlyTableCreator() *earlyTableCreator {
	return &earlyTableCreator{usedNames: map[schema.TableName]bool{}, movedNamespaces: map[string]bool{}}
}

func (c *earlyTableCreator) applyMessage(w *entryWriter, message entry.Message) error {
	if message.GetKind() == entry.MessageCopyChanges {
		return errTablesCreated
	} else if message.GetKind() != entry.MessageSchemaChange {
		return nil
	}
	changes, err := entry.ParseSchemaChange(message)
	hasParent := slices.ContainsFunc(changes, func(change schema.TableChange) bool { return change.Parent != nil })
	for _, change := range changes {
		if change.Before != nil {
			c.usedNames[change.Before.Table.Name] = true
		}
		if change.IsRenamed() && change.Before.Table.Name.Namespace != change.After.Table.Name.Namespace {
			c.movedNamespaces[change.Before.Table.Name.Namespace] = true
			c.movedNamespaces[change.After.Table.Name.Namespace] = true
		}
	}
	for _, change := range changes {
		if err == nil && !hasParent && c.isIndependent(&change) {
			err = w.commitNewTable(change)
		}
		c.usedNames[cmp.Or(change.After, change.Before).Table.Name] = true
	}
	return err
}

// isIndependent reports whether change creates a table that needs no earlier change of the entry.
func (c *earlyTableCreator) isIndependent(change *schema.TableChange) bool {
	if change.Before != nil || change.Rows != schema.RowsCreated || change.IsPartitioned || len(change.Inheritance) > 0 {
		return false
	}
	table := change.After.Table
	return !c.usedNames[table.Name] && !c.movedNamespaces[table.Name.Namespace] &&
		!slices.ContainsFunc(table.ListTypes(), func(used *schema.Type) bool { return used.OID >= pg.FirstNormalOID })
}

// commitNewTable does nothing if an object of the subscriber has the table's name. It omits the constraints, which
// the first rows of the creating transaction need not satisfy.
func (w *entryWriter) commitNewTable(change schema.TableChange) error {
	var occupant string
	err := w.queryTransaction(func() (err error) {
		occupant, err = tableNamer{newDDLRunner(w, &change)}.findNameOccupant(change.After.Table.Name)
		return err
	})
	if err != nil || occupant != "" {
		return err
	}
	if err = w.applySchemaChange(entry.AppendSchemaChange(nil, []schema.TableChange{change})); err != nil {
		return err
	}
	w.schema = schemaState{subscription: w.schema.subscription}
	return w.queryTransaction(func() error {
		_, err := w.store.Conn.Exec(w.sessionContext, "COMMIT AND CHAIN")
		return err
	})
}
