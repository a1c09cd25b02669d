package schema

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"pgfanout/internal/base/pg"
)

// Rebase makes a change that was computed from base apply to current. A descriptor also names a schema and types,
// which other transactions can alter while this one is prepared, as they can a table of which it alters only those.
// Each property keeps the change's value if that differs from base, and otherwise takes the current one.
func (c *Change) Rebase(base, current *State) {
	m := merger{
		base: indexObjects(base.ToChange().Relations), own: indexObjects(c.Relations), current: indexObjects(current.ToChange().Relations),
		renamedNamespaces: map[string]string{},
	}
	for oid, name := range m.base.namespaces {
		m.renamedNamespaces[name] = m.current.namespaces[oid]
	}
	var relations []Relation
	for _, own := range c.Relations {
		earlier, hadExisted := base.Relations.Find(own.Table.OID)
		if later, exists := current.Relations.Find(own.Table.OID); hadExisted && exists {
			relations = append(relations, m.mergeTypes(mergeRelation(earlier, own, later)))
		} else if !hadExisted {
			own.Table = new(*own.Table)
			own.Table.Name.Namespace = cmp.Or(m.renamedNamespaces[own.Table.Name.Namespace], own.Table.Name.Namespace)
			relations = append(relations, m.mergeTypes(own))
		}
	}
	c.Relations = relations
}

// sharedObjects is what several relations can refer to, by OID.
type sharedObjects struct {
	namespaces map[pg.OID]string
	types      map[pg.OID]*Type
	enums      map[pg.OID][]string
}

func indexObjects(relations []Relation) sharedObjects {
	objects := sharedObjects{namespaces: map[pg.OID]string{}, types: map[pg.OID]*Type{}, enums: map[pg.OID][]string{}}
	for _, relation := range relations {
		objects.namespaces[relation.Namespace] = relation.Table.Name.Namespace
		maps.Copy(objects.types, relation.Table.IndexTypes())
		for _, enum := range cmp.Or(relation.Definition, &Definition{}).Enums {
			objects.enums[enum.Type] = enum.Labels
		}
	}
	return objects
}

type merger struct {
	base, own, current sharedObjects
	renamedNamespaces  map[string]string // from the name in base to the current one, or ""
}

func mergeValue[T any](base, own, current T) T {
	if reflect.DeepEqual(base, own) {
		return current
	}
	return own
}

// mergeRelation returns a relation with a Table of its own. A transaction that changes columns or a definition
// locks the table, so at most one side has.
func mergeRelation(base, own, current Relation) Relation {
	merged := own
	if reflect.DeepEqual(removeNames(base), removeNames(own)) {
		merged = current
	}
	merged.Namespace = mergeValue(base.Namespace, own.Namespace, current.Namespace)
	merged.Table = new(*merged.Table)
	merged.Table.Name = TableName{
		Namespace: mergeValue(base.Table.Name.Namespace, own.Table.Name.Namespace, current.Table.Name.Namespace),
		Name:      mergeValue(base.Table.Name.Name, own.Table.Name.Name, current.Table.Name.Name),
	}
	return merged
}

// removeNames returns a relation without its name, and with only the OIDs of its types.
func removeNames(relation Relation) Relation {
	relation.Table = &Table{Identity: relation.Table.Identity, Columns: slices.Clone(relation.Table.Columns)}
	for index, column := range relation.Table.Columns {
		relation.Table.Columns[index].Type = &Type{OID: column.Type.OID}
	}
	if relation.Definition != nil {
		relation.Definition = new(*relation.Definition)
		relation.Definition.Enums = nil
	}
	return relation
}

// mergeTypes modifies the relation's Table.
func (m *merger) mergeTypes(relation Relation) Relation {
	relation.Table.Columns = slices.Clone(relation.Table.Columns)
	for index, column := range relation.Table.Columns {
		relation.Table.Columns[index].Type = m.mergeType(column.Type)
	}
	relation.Table.Seal()
	if relation.Definition == nil {
		return relation
	}
	relation.Definition = new(*relation.Definition)
	relation.Definition.Enums = slices.Clone(relation.Definition.Enums)
	for index, enum := range relation.Definition.Enums {
		if base, own, current := m.base.enums[enum.Type], m.own.enums[enum.Type], m.current.enums[enum.Type]; own != nil && current != nil {
			relation.Definition.Enums[index].Labels = mergeValue(base, own, current)
		}
	}
	return relation
}

func (m *merger) mergeType(used *Type) *Type {
	if used == nil {
		return nil
	}
	own := cmp.Or(m.own.types[used.OID], used)
	merged := *own
	merged.Namespace = cmp.Or(m.renamedNamespaces[own.Namespace], own.Namespace)
	if base, current := m.base.types[used.OID], m.current.types[used.OID]; base != nil && current != nil {
		merged.Namespace = mergeValue(base.Namespace, own.Namespace, current.Namespace)
		merged.Name = mergeValue(base.Name, own.Name, current.Name)
		merged.Labels = mergeValue(base.Labels, own.Labels, current.Labels)
		if slices.EqualFunc(base.Fields, own.Fields, isSameField) {
			merged.Fields = current.Fields
		}
	}
	merged.Element = m.mergeType(merged.Element)
	merged.Fields = slices.Clone(merged.Fields)
	for index, field := range merged.Fields {
		merged.Fields[index].Type = m.mergeType(field.Type)
	}
	return &merged
}

func isSameField(left, right Field) bool {
	return left.Name == right.Name && cmp.Or(left.Type, &Type{}).OID == cmp.Or(right.Type, &Type{}).OID
}
