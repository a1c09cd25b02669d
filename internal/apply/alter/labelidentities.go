package alter

import (
	"cmp"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

func (e typeEditor) visitEnumChanges(visit func(ddl.EnumChange, store.LabelRecords) error) error {
	if len(ddl.ListTypeOIDs(e.changes)) == 0 {
		return nil
	}
	if err := e.readCatalog(); err != nil {
		return err
	}
	for _, enum := range e.catalog.ListEnumChanges(e.changes, e.getSettings().Generation == 0) {
		records, err := e.Store.ReadLabelRecords(e.SessionContext, enum.Existing.OID)
		if err == nil {
			err = visit(enum, records)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// recordLabels follows the statements that give the labels the publisher's names.
func (e typeEditor) recordLabels() error {
	return e.visitEnumChanges(func(enum ddl.EnumChange, records store.LabelRecords) error {
		if labels := enum.ListChangedLabels(records); len(labels) > 0 {
			return e.Store.RecordLabels(e.SessionContext, enum.Existing.OID, labels)
		}
		return nil
	})
}

// requireNoStaleLabelReaders refuses to let another label take the values of one that an object uses. It precedes the statements of recordLabels.
func (e typeEditor) requireNoStaleLabelReaders() error {
	return e.visitEnumChanges(func(enum ddl.EnumChange, records store.LabelRecords) error {
		stale := enum.ListStaleLabels(records, e.mode != config.SchemaChangesNone)
		for _, label := range stale {
			if readers, err := e.Store.ListLabelReaders(e.SessionContext, enum.Existing.OID, label.Name); err != nil {
				return err
			} else if len(readers) > 0 {
				return e.refuseStaleLabel(enum.Existing, label, stale, strings.Join(readers, ", "))
			}
		}
		return nil
	})
}

// refuseStaleLabel returns the failure for label, an element of stale, with repair SQL if the records prove that to be right.
func (e typeEditor) refuseStaleLabel(existing *ddl.Type, label ddl.StaleLabel, stale []ddl.StaleLabel, readers string) error {
	if label.NewName == "" {
		return failure.New(failure.CodeSubscriberSchema, "the publisher has renamed the label %q of type %s, and these objects would keep the former one: %s; "+
			"change those objects, or give the label its new name, after renaming a label of the subscriber's own that has that name", label.Name, existing.Name, readers)
	}
	refusal := failure.New(failure.CodeSubscriberSchema, "the publisher has renamed the label %q of type %s to %q, and these objects would keep the former one: %s; "+
		"change those objects, or rename the label, which changes all rows that have it", label.Name, existing.Name, label.NewName, readers)
	if isShared, err := e.hasUnrelatedValues(existing); isShared || err != nil {
		return cmp.Or(err, error(refusal))
	}
	script := existing.FormatLabelRenames(stale)
	if err := e.followMissedRenames(existing, stale, script); err != nil && !isRefusal(err) {
		return err
	}
	e.schema.isRepairHarmless = true
	return refusal.WithRepairSQL(script)
}

// followMissedRenames commits script and returns a restart if the applier would have followed those renames in their own transactions, and otherwise nil.
// It first rolls back the entry, which can have locked the type. The rollback of a prepared entry could not undo script.
func (e typeEditor) followMissedRenames(existing *ddl.Type, stale []ddl.StaleLabel, script string) error {
	if e.header.Kind == entry.Prepare || e.mode == config.SchemaChangesNone || !existing.Ownership.IsOwned() || existing.HasOccupiedName(stale) {
		return nil
	}
	if hasOtherSource, err := e.hasColumnOfOtherType(existing); hasOtherSource || err != nil {
		return err
	}
	if err := e.executeSQL("ROLLBACK"); err != nil {
		return err
	}
	return cmp.Or(e.commitSQL(script), order.NewRestart("enum labels have been renamed ahead of their entry: %s", script))
}

// hasUnrelatedValues reports whether an enum may have replicated values that are not from its counterpart, and that no copy replaces.
func (e typeEditor) hasUnrelatedValues(existing *ddl.Type) (bool, error) {
	writers, err := e.Store.ListTypeWriters(e.SessionContext, existing.OID)
	if len(writers) > 0 || err != nil || e.getSettings().Generation == 0 {
		return len(writers) > 0, err
	}
	return e.hasColumnOfOtherType(existing)
}

// hasColumnOfOtherType reports whether a replicated column has the type existing, and may have another type on the publisher.
func (e typeEditor) hasColumnOfOtherType(existing *ddl.Type) (bool, error) {
	changes := e.messageChanges
	if e.header.Kind == entry.Copy {
		copied, err := e.listCopiedChanges()
		if err != nil {
			return false, err
		}
		changes = append(copied, changes...)
	}
	users, err := e.Store.ListTypeUsers(e.SessionContext, existing.OID)
	return slices.ContainsFunc(users, func(user store.TypeUser) bool { return !ddl.HasSourceType(changes, existing, user) }), err
}
