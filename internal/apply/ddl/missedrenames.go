package ddl

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// FormatColumnRenames returns the script that gives the columns formerNames the newNames, which are a permutation of them.
func (t *Table) FormatColumnRenames(formerNames, newNames []string) string {
	g := &Generator{}
	var moves []move[string]
	for index, name := range formerNames {
		if column := t.FindColumn(name); column != nil && name != newNames[index] {
			moves = append(moves, move[string]{
				from: name, to: newNames[index], temporary: getTemporaryName(column.Number),
				rename: func(from, to string) { g.renameColumn(column, from, to) },
			})
		}
	}
	performMoves(moves, func(string) bool { return true })
	return FormatScript(g.Statements)
}

// ListMissedRenames returns the subscriber's type, and in a possible order the renames since its record, if those would supply the label.
// A label can be neither dropped nor moved, so the recorded names belong to the labels with the lowest OIDs, in the same order.
func (m MissingLabel) ListMissedRenames() (_ *Type, renames [][2]string) {
	recorded, labels := m.existing.getSourceNames(m.source), listLabels(m.version, m.source)
	if m.version.Definition == nil || len(recorded) > len(m.source.Labels) {
		return nil, nil
	}
	earlierLabels := slices.DeleteFunc(slices.Clone(labels), func(name string) bool {
		return !slices.ContainsFunc(m.source.Labels[:len(recorded)], func(label schema.EnumLabel) bool { return label.Name == name })
	})
	for index, name := range earlierLabels {
		if name != recorded[index] {
			renames = append(renames, [2]string{recorded[index], name})
		}
	}
	// After a wraparound, a new label has a low OID, and seems to replace one that the publisher still has.
	isKept := func(names [2]string) bool {
		return slices.Contains(labels, names[0]) && !isLabelAssigned(renames, names[0])
	}
	if slices.ContainsFunc(renames, isKept) {
		return nil, nil
	}
	if pending, _ := planLabelRenames(m.existing.Labels, renames); isLabelAssigned(pending, m.label) {
		return m.existing, pending
	}
	return nil, nil
}

// FormatLabelRenames returns the script for pairs of a former and a new label.
func (t *Type) FormatLabelRenames(renames [][2]string) string {
	g := &Generator{}
	for _, names := range renames {
		g.addStatement("ALTER TYPE %s RENAME VALUE %s TO %s", t.Name.Quote(), pg.QuoteLiteral(names[0]), pg.QuoteLiteral(names[1]))
	}
	return FormatScript(g.Statements)
}
