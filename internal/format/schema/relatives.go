package schema

import (
	"cmp"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// Relative is an ancestor or a partition of a table that enters the slice. PostgreSQL renames a column in the whole
// partition tree, so the attnums of a relative that has left the slice prove the renames since then.
type Relative struct {
	OID     pg.OID
	Numbers []int16 // the relative's attnum for each of TableChange.After.Table.Columns, or 0
}

// NewRelative describes relation for the columns of published.
func NewRelative(published, relation *Table) Relative {
	relative := Relative{OID: relation.OID, Numbers: make([]int16, len(published.Columns))}
	for position, column := range published.Columns {
		if index := relation.FindColumn(column.Name); index >= 0 {
			relative.Numbers[position] = relation.Columns[index].Number
		}
	}
	return relative
}

// DescribeRelative returns a change without Before that has the published columns of the relative with the given OID,
// under name. It returns nil if Relatives lacks oid.
func (c *TableChange) DescribeRelative(oid pg.OID, name TableName) *TableChange {
	index := slices.IndexFunc(c.Relatives, func(relative Relative) bool { return relative.OID == oid })
	if index < 0 {
		return nil
	}
	table := &Table{OID: oid, Name: name, Identity: c.After.Table.Identity}
	for position, column := range c.After.Table.Columns {
		if column.Number = c.Relatives[index].Numbers[position]; column.Number != 0 {
			table.Columns = append(table.Columns, column)
		}
	}
	slices.SortFunc(table.Columns, func(left, right Column) int { return cmp.Compare(left.Number, right.Number) })
	return &TableChange{After: &SliceTable{Table: table.Seal()}, Rows: c.Rows, IsFullyPublished: c.IsFullyPublished}
}

func appendRelative(dst []byte, relative Relative) []byte {
	return codec.AppendList(codec.AppendInteger(dst, relative.OID), relative.Numbers, codec.AppendInteger)
}

func readRelative(r *codec.Reader) Relative {
	return Relative{OID: codec.ReadInteger[pg.OID](r), Numbers: codec.ReadList(r, codec.ReadInteger[int16])}
}
