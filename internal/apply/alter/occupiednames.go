package alter

import (
	"errors"
	"fmt"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// If the subscriber's own column has the new name, a copy replaces the rename. A view would go on reading the former one.

// requireNoFormerColumnReaders precedes the renames of a table's columns. firstVersion is the entry's first Before, or nil.
func (e columnEditor) requireNoFormerColumnReaders(change *schema.TableChange, firstVersion *schema.SliceTable) error {
	table, err := e.readTable(change)
	for _, rename := range table.ListOccupiedRenames(change) {
		// The applier has only added a substitute for the column, and the occupant's name was a published one, so an operator has made the rename.
		if rename.Column.IsCreated && !table.HasColumnRecord(rename.Column) && firstVersion != nil && firstVersion.Table.FindColumn(rename.Occupant.Name) >= 0 {
			continue
		}
		err := e.checkOccupiedRename(change, table, rename)
		// The repair SQL would misdirect the readers of an occupant that is the renamed column itself.
		if _, isRefused := errors.AsType[*failure.Error](err); isRefused && change.Rows == schema.RowsCopied {
			if _, readers, err := e.Store.ListColumnReaders(e.SessionContext, rename.Occupant.GetOwnerColumnID()); err != nil {
				return err
			} else if len(readers) > 0 {
				return failure.New(failure.CodeSubscriberSchema, "the publisher has given its name to the column %q, and the subscriber has both; rename it if it is the subscriber's own, "+
					"or drop the new column %[1]q if the subscriber has already made that rename", rename.Column.Name).WithTable(table.Name).WithColumn(rename.Occupant.Name)
			}
		}
		if err != nil {
			return err
		}
	}
	return err
}

func (e columnEditor) checkOccupiedRename(change *schema.TableChange, table *ddl.Table, rename ddl.OccupiedRename) error {
	_, readers, err := e.Store.ListColumnReaders(e.SessionContext, rename.Column.GetOwnerColumnID())
	if occupant := rename.Occupant; len(readers) > 0 {
		return failure.New(failure.CodeSubscriberSchema, "the publisher has given its name to the column %q, in which these objects would read outdated values: %s; "+
			"rename the subscriber's own column, or change those objects", rename.Column.Name, strings.Join(readers, ", ")).WithTable(table.Name).WithColumn(occupant.Name).
			WithRepairSQL(fmt.Sprintf("ALTER TABLE %s RENAME COLUMN %s TO %s", occupant.Owner, pg.QuoteIdentifier(occupant.Name),
				pg.QuoteIdentifier(ddl.FormatSuffixedName(occupant.Name, "local", occupant.Number))))
	}
	if err != nil || change.Rows != schema.RowsCopied || !table.IsReplicated { // reportCopyReason checks a table that keeps its rows
		return err
	}
	return e.requireNoLocalValues(table, rename.Occupant.Name, nil)
}
