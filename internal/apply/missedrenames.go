package apply

import (
	"cmp"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// A copy matches columns and labels by name, but a view refers to them by number. The records only suggest
// the renames in this file, so an operator makes them, and only if an object would otherwise change its meaning.

// requireNoRestoredExchange refuses a resync of a restored table whose columns have received the publisher's in another order than their names now give.
func (b *tableBinder) requireNoRestoredExchange() error {
	orders, err := b.store.ListRestoredColumnOrders(b.sessionContext)
	for _, order := range orders {
		if change := b.copied[order.TableName]; err == nil && change != nil && change.GetTableOID() == order.PublisherOID {
			err = b.checkRestoredOrder(order, change.After.Table)
		}
	}
	return err
}

func (b *tableBinder) checkRestoredOrder(order store.RestoredColumnOrder, source *schema.Table) error {
	var expectedNames, actualNames []string
	for position, number := range order.PublisherNumbers {
		if index := source.FindColumnByNumber(number); index >= 0 && position < len(order.ColumnNames) {
			expectedNames, actualNames = append(expectedNames, source.Columns[index].Name), append(actualNames, order.ColumnNames[position])
		}
	}
	if slices.Equal(actualNames, expectedNames) || !slices.Equal(slices.Sorted(slices.Values(actualNames)), slices.Sorted(slices.Values(expectedNames))) {
		return nil
	}
	tables, err := b.readTables(order.TableName)
	table := tables[order.TableName]
	if table == nil {
		return err
	}
	for index, name := range actualNames {
		column := table.FindColumn(name)
		if column == nil || name == expectedNames[index] {
			continue
		}
		_, readers, err := b.store.ListColumnReaders(b.sessionContext, column.GetOwnerColumnID())
		if err != nil {
			return err
		} else if len(readers) > 0 {
			return failure.New(failure.CodeSubscriberSchema, "by its position, the restored subscriber has received in it the publisher's column %q, as after a missed exchange of names, "+
				"and these objects read it: %s; rename the columns, or if you have reordered them, run instead: %s",
				expectedNames[index], strings.Join(readers, ", "), b.store.ID.GetColumnResetSQL(table.OID)).
				WithTable(table.Name).WithColumn(name).WithRepairSQL(table.FormatColumnRenames(actualNames, expectedNames))
		}
	}
	return nil
}

// requireNoFormerLabelReaders refuses to add a label beside the one that it has replaced on the publisher, if an object uses that.
func (e typeEditor) requireNoFormerLabelReaders(label ddl.MissingLabel) error {
	existing, renames := label.ListMissedRenames()
	for _, names := range renames {
		readers, err := e.store.ListLabelReaders(e.sessionContext, existing.OID, names[0])
		if err != nil {
			return err
		} else if len(readers) == 0 {
			continue
		}
		refusal := failure.New(failure.CodeSubscriberSchema, "the publisher has renamed the label %q of type %s to %q, and these objects would keep the former one: %s; "+
			"change those objects, or rename the label, which changes all rows that have it", names[0], existing.Name, names[1], strings.Join(readers, ", "))
		if isShared, err := e.hasUnrelatedValues(existing); isShared || err != nil {
			return cmp.Or(err, error(refusal))
		}
		e.schema.isRepairHarmless = true
		return refusal.WithRepairSQL(existing.FormatLabelRenames(renames))
	}
	return nil
}

// hasUnrelatedValues reports whether an enum may have replicated values that are not from its counterpart, and that no copy replaces.
func (e typeEditor) hasUnrelatedValues(existing *ddl.Type) (bool, error) {
	writers, err := e.store.ListTypeWriters(e.sessionContext, existing.OID)
	if len(writers) > 0 || err != nil || e.getSettings().Generation == 0 {
		return len(writers) > 0, err
	}
	users, err := e.store.ListTypeUsers(e.sessionContext, existing.OID)
	return len(users) > 0, err
}
