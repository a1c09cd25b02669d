package catalog

import (
	"cmp"
	"slices"

	"pgfanout/internal/base/pg"
)

// groupKey identifies the rows that are read together, such as the attributes of one relation.
type groupKey struct {
	catalog catalogID
	oid     pg.OID
}

func compareGroupKeys(a, b groupKey) int {
	return cmp.Or(cmp.Compare(a.catalog, b.catalog), cmp.Compare(a.oid, b.oid))
}

// rowKey identifies a row independently of its location in the catalog's file.
type rowKey struct {
	group  groupKey
	member uint64
}

func makeKey(id catalogID, oid, member pg.OID) rowKey {
	return rowKey{groupKey{id, oid}, uint64(member)}
}

type item struct {
	member uint64
	row    row // in an overlay, nil for a deleted row
}

// store holds each group sorted by member. It has no empty group. Read a group of pgAttribute by getItems, because it may be packed.
type store map[groupKey][]item

func findItem(items []item, member uint64) (int, bool) {
	return slices.BinarySearchFunc(items, member, func(candidate item, member uint64) int {
		return cmp.Compare(candidate.member, member)
	})
}

func (s store) getRow(key rowKey) (row, bool) {
	items := s.getItems(key.group)
	if index, isFound := findItem(items, key.member); isFound {
		return items[index].row, true
	}
	return nil, false
}

func (s store) putRow(key rowKey, value row) {
	items := s.getItems(key.group)
	if index, isFound := findItem(items, key.member); isFound {
		items[index].row = value
		s[key.group] = items
	} else {
		s[key.group] = slices.Insert(items, index, item{key.member, value})
	}
}

func (s store) removeRow(key rowKey) {
	items := s.getItems(key.group)
	switch index, isFound := findItem(items, key.member); {
	case !isFound:
	case len(items) == 1:
		delete(s, key.group)
	default:
		s[key.group] = slices.Delete(items, index, index+1)
	}
}

// view is the catalog as one transaction sees it. overlay is nil for the committed catalog.
type view struct {
	committed, overlay store
}

func (v view) getRow(key rowKey) row {
	value, isFound := v.overlay.getRow(key)
	if !isFound {
		value, _ = v.committed.getRow(key)
	}
	return value
}

// getObject returns the only row of a group, and whether it exists.
func (v view) getObject(id catalogID, oid pg.OID) (*fields, bool) {
	value := v.getRow(makeKey(id, oid, 0))
	values := value.split()
	return &values, value != nil
}

// listRows returns the rows of a group in member order.
func (v view) listRows(id catalogID, oid pg.OID) []fields {
	committed := v.committed.getItems(groupKey{id, oid})
	overlay := v.overlay[groupKey{id, oid}]
	rows := make([]fields, 0, len(committed))
	for len(committed) > 0 || len(overlay) > 0 {
		var next item
		if len(overlay) == 0 || (len(committed) > 0 && committed[0].member < overlay[0].member) {
			next = committed[0]
			committed = committed[1:]
		} else {
			next = overlay[0]
			overlay = overlay[1:]
			if len(committed) > 0 && committed[0].member == next.member {
				committed = committed[1:]
			}
		}
		if next.row != nil {
			rows = append(rows, next.row.split())
		}
	}
	return rows
}
