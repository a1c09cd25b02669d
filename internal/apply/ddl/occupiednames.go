package ddl

import (
	"slices"

	"pgfanout/internal/format/schema"
)

// OccupiedRename is the rename of Column to the name of the subscriber-only Occupant.
type OccupiedRename struct{ Column, Occupant *Column }

// ListOccupiedRenames returns those of change. t may be nil.
func (t *Table) ListOccupiedRenames(change *schema.TableChange) (renames []OccupiedRename) {
	for _, after := range change.After.Table.Columns {
		if before := findEarlierColumn(change, after); t != nil && before != nil && before.Name != after.Name && change.Before.Table.FindColumn(after.Name) < 0 {
			column, occupant := t.findCounterpart(change.GetTableOID(), before.Number, before.Name), t.FindColumn(after.Name)
			if column != nil && occupant != nil && !t.IsColumnReplicated(occupant) {
				renames = append(renames, OccupiedRename{column, occupant})
			}
		}
	}
	return renames
}

// OccupiedLabelRename is the rename of a label to the name of Occupant, which only the subscriber's Type has had.
type OccupiedLabelRename struct {
	Type       *Type
	FormerName string
	Occupant   schema.EnumLabel
}

// ListOccupiedLabelRenames returns those of changes after which the publisher lacks FormerName.
func (c *Catalog) ListOccupiedLabelRenames(changes ...*schema.TableChange) (renames []OccupiedLabelRename) {
	visitFinalTypes(changes, func(_ *schema.TableChange, before, after *schema.Type) {
		existing := c.FindOwnedType(after)
		for _, names := range before.ListRenamedLabels(after) {
			if existing == nil || !slices.Contains(existing.Labels, names[0]) || hasLabel(after, names[0]) || hasLabel(before, names[1]) {
				continue
			}
			if index := slices.Index(existing.Labels, names[1]); index >= 0 {
				renames = append(renames, OccupiedLabelRename{existing, names[0], schema.EnumLabel{OID: existing.LabelOIDs[index], Name: names[1]}})
			}
		}
	})
	return slices.Compact(renames)
}

func hasLabel(t *schema.Type, name string) bool {
	return slices.ContainsFunc(t.Labels, func(label schema.EnumLabel) bool { return label.Name == name })
}
