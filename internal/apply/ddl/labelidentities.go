package ddl

import (
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// A row receives a label by its name, but a view or a function refers to it by its OID. If a rename is not followed, a copy
// gives the rows another label, and those objects keep the former one.

// EnumChange is the change of the labels of a publisher's enum type, with the subscriber's type that stores its values.
type EnumChange struct {
	Existing *Type
	// before is nil if the subscriber may have missed renames, so that only the records tell the former names.
	before, after *schema.Type
	version       *schema.SliceTable
}

// ListEnumChanges omits the types whose labels are known to be unchanged. With hasSkippedChanges, an equal Before does not prove that.
func (c *Catalog) ListEnumChanges(changes []*schema.TableChange, hasSkippedChanges bool) (enums []EnumChange) {
	isListed, hasEarlierVersion := map[pg.OID]bool{}, indexEarlierTypes(changes)
	visitFinalTypes(changes, func(change *schema.TableChange, before, after *schema.Type) {
		existing := c.bindings[after.OID]
		if existing == nil || existing.Kind != schema.KindEnum || after.Kind != schema.KindEnum || isListed[after.OID] {
			return
		}
		if slices.Equal(before.Labels, after.Labels) {
			if hasEarlierVersion[after.OID] && !hasSkippedChanges {
				return
			}
			before = nil
		}
		if totalCount, otherTypeCount := c.countColumnsOfType(change, after); otherTypeCount < totalCount {
			isListed[after.OID] = true
			enums = append(enums, EnumChange{Existing: existing, before: before, after: after, version: change.After})
		}
	})
	return enums
}

// ListChangedLabels returns the labels that need a new record once their names select their counterparts.
func (e EnumChange) ListChangedLabels(records store.LabelRecords) []schema.EnumLabel {
	formerNames := e.indexFormerNames(records)
	return slices.DeleteFunc(slices.Clone(e.after.Labels), func(label schema.EnumLabel) bool {
		name, isKnown := formerNames[label.OID]
		return isKnown && name == label.Name
	})
}

// indexFormerNames returns the publisher's names by the OIDs of its labels.
func (e EnumChange) indexFormerNames(records store.LabelRecords) map[pg.OID]string {
	names := map[pg.OID]string{}
	if e.before != nil {
		for _, label := range e.before.Labels {
			names[label.OID] = label.Name
		}
		return names
	}
	for oid, record := range records {
		names[oid] = record.PublisherName
	}
	return names
}

// StaleLabel is a label of the subscriber that will receive no more values, because the publisher has renamed its counterpart.
type StaleLabel struct {
	Name string
	// NewName is the publisher's name, or "" if no record proves which label of the publisher is the counterpart.
	NewName string
}

// ListStaleLabels precedes RenameTypes. followsRenames tells whether that will run.
func (e EnumChange) ListStaleLabels(records store.LabelRecords, followsRenames bool) (stale []StaleLabel) {
	names, publisherNames := e.Existing.Labels, listLabels(e.version, e.after)
	predictedNames := names
	if e.before != nil && followsRenames {
		predictedNames = e.Existing.predictLabels(publisherNames, e.before.ListRenamedLabels(e.after))
	}
	formerNames := e.indexFormerNames(records)
	var unrecordedNames []string
	for _, label := range e.after.Labels {
		formerName, isKnown := formerNames[label.OID]
		if !isKnown || formerName == label.Name {
			continue
		}
		switch index := slices.Index(e.Existing.LabelOIDs, records[label.OID].OID); {
		case index < 0:
			unrecordedNames = append(unrecordedNames, formerName)
		case names[index] == label.Name || predictedNames[index] == label.Name:
		// An operator has already made a later rename. Nothing adds the intermediate name, so a row that has it is a conflict.
		case !followsRenames && e.before != nil && names[index] != formerName && !slices.Contains(names, label.Name):
		default:
			stale = append(stale, StaleLabel{Name: names[index], NewName: label.Name})
		}
	}
	// An earlier release, or a former publisher, has left only the names. The publisher can neither drop a label nor move one.
	var movedNames []string
	if source := e.Existing.Record.Source; e.before == nil && (source.OID == e.after.OID || source.OID == 0) {
		unrecordedNames = append(unrecordedNames, source.MemberNames...)
		if source.OID == 0 && e.version.Definition != nil && schema.HasSameLabelOrder(names, source.MemberNames) {
			movedNames = listMovedNames(slices.DeleteFunc(slices.Clone(source.MemberNames), func(name string) bool { return !slices.Contains(names, name) }), publisherNames)
		}
	}
	isPublished := map[string]bool{}
	for _, name := range publisherNames {
		isPublished[name] = true
	}
	for _, name := range unrecordedNames {
		if (!isPublished[name] || slices.Contains(movedNames, name)) && slices.Contains(predictedNames, name) && !e.hasRecord(records, name) {
			stale = append(stale, StaleLabel{Name: name})
		}
	}
	return stale
}

func (e EnumChange) hasRecord(records store.LabelRecords, name string) bool {
	index := slices.Index(e.Existing.Labels, name)
	return index >= 0 && slices.ContainsFunc(e.after.Labels, func(label schema.EnumLabel) bool { return records[label.OID].OID == e.Existing.LabelOIDs[index] })
}

// HasOccupiedName reports whether a label that is not in stale has the NewName of one that is.
func (t *Type) HasOccupiedName(stale []StaleLabel) bool {
	return slices.ContainsFunc(stale, func(label StaleLabel) bool { return t.isOccupied(label.NewName, stale) })
}

func (t *Type) isOccupied(name string, stale []StaleLabel) bool {
	return slices.Contains(t.Labels, name) && !slices.ContainsFunc(stale, func(label StaleLabel) bool { return label.Name == name && label.NewName != "" })
}

// FormatLabelRenames returns the script that gives the labels their NewName. It first renames the other labels that have those names.
func (t *Type) FormatLabelRenames(stale []StaleLabel) string {
	g := &Generator{}
	renameLabel := func(from, to string) {
		g.addStatement("ALTER TYPE %s RENAME VALUE %s TO %s", t.Name.Quote(), pg.QuoteLiteral(from), pg.QuoteLiteral(to))
	}
	stale = slices.DeleteFunc(slices.Clone(stale), func(label StaleLabel) bool { return label.NewName == "" })
	names := slices.Clone(t.Labels)
	var moves []move[string]
	for _, label := range stale {
		if t.isOccupied(label.NewName, stale) {
			index := slices.Index(names, label.NewName)
			names[index] = FormatSuffixedName(label.NewName, "local", t.LabelOIDs[index])
			renameLabel(label.NewName, names[index])
		}
		temporary := getTemporaryName(t.LabelOIDs[slices.Index(names, label.Name)])
		moves = append(moves, move[string]{from: label.Name, to: label.NewName, temporary: temporary, rename: renameLabel})
	}
	performMoves(moves, func(name string) bool { return slices.Contains(names, name) })
	return FormatScript(g.Statements)
}
