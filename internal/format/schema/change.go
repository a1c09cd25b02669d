package schema

import (
	"bytes"
	"cmp"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// SliceTable is one version of a table as a subscription sees it. It holds nothing outside the slice.
type SliceTable struct {
	Table *Table
	// Definition has no PartitionKey and no PartitionBound. It is nil if the change log lacks it.
	Definition *Definition
}

// RowSource tells where the rows of a changed table come from.
type RowSource uint8

// The sources of rows.
const (
	RowsKept         RowSource = iota // the subscriber has them, apart from TableChange.Removals
	RowsCreated                       // the table enters the slice, and all of its rows follow in the entry
	RowsDetached                      // the table enters the slice with the rows of a Removal of kind RemovalDetached
	RowsCopied                        // the table awaits a copy
	RowsInPartitions                  // the table is a parent, whose partitions are tables of the slice
)

// RemovalKind is the cause of a Removal.
type RemovalKind uint8

// The kinds of removal.
const (
	RemovalDropped RemovalKind = iota
	RemovalDetached
	RemovalTruncated
	RemovalRewritten // the new versions of the rows follow in the entry, as inserts
)

// Removal identifies rows that left a table without a change for each.
type Removal struct {
	Kind      RemovalKind
	OID       pg.OID // of a dropped or detached partition
	Partition TableName
	Bound     *Bound // nil if no condition provably selects the rows; without terms if it selects all
	// IsUnpublished is true if the subscription receives no deletes of the partition, and so keeps the rows.
	IsUnpublished bool
	// IsWithdrawn marks a RemovalDropped whose partition still exists, as in Change.Withdrawn.
	IsWithdrawn bool
	// FormerName is the name that a dropped or detached partition had before its transaction.
	FormerName TableName
	// HasUnsentRows reports that a dropped or detached partition has changes in this
	// transaction that the subscriber lacks, because the table awaits a copy.
	HasUnsentRows bool
}

// Rewrite describes the table rewrites of a table or of its partitions.
type Rewrite struct {
	FileNode           pg.OID  // one of the new files, which identifies the rewrite
	ConvertedColumns   []int16 // the numbers of the published columns that have a Conversion
	WasUnlogged        bool    // so rows may have changed in any way
	MayLackConversions bool    // as in Change, so ConvertedColumns may be incomplete
}

// AddedValue is the value that ADD COLUMN gave to the existing rows.
type AddedValue struct {
	Column string
	Value  []byte // an entry.Value
}

// TableChange is the effect of DDL on one table of a slice. Columns correspond by their numbers.
type TableChange struct {
	Before *SliceTable // nil if the table enters the slice
	After  *SliceTable // nil if the table leaves the slice
	// StillExists reports that the publisher has not dropped a table that leaves the slice.
	StillExists bool
	Rows        RowSource
	// IsFullyPublished is false if the subscriber may be meant to keep rows that the publisher no longer has.
	IsFullyPublished bool
	Removals         []Removal
	Rewrite          Rewrite // zero without a table rewrite
	// IsListed reports that a publication names the table or an ancestor, instead of only its schema or all tables.
	IsListed bool
	// HasNewParent reports that the table was attached, detached or both.
	HasNewParent bool
	// IsPartitioned reports that the table receives the rows of partitions.
	IsPartitioned bool
	// Partitions has all direct partitions of a parent that are in the slice. For another table it has the
	// partitions at any level that are new, renamed or have a new bound.
	Partitions []Partition
	// Members has a change for each partition below a published root whose own constraints, keys or replica identity
	// must follow. Only Before, After, Rows and IsFullyPublished are set. With RowsCreated the partition is new, and Before is what it inherits.
	// With RowsCopied it only tells the columns of a partition that may have been a table of the slice. For a parent, see SetFormerTarget.
	Members     []TableChange
	Parent      *Parent // nil unless Rows is RowsInPartitions
	Inheritance []Inheritance
	AddedValue  *AddedValue
	// DroppedColumns lists the numbers of the columns of Before that no longer exist. Others that After
	// lacks have only left the slice. For a change without Before, see DescribeDroppedColumns.
	DroppedColumns []int16
	// UpdatedColumns is set in a change without another effect. It lists the numbers of the columns whose values may have
	// passed to other rows by changes that the stream omits, because a rewrite follows.
	UpdatedColumns []int16
	// HasInserts is set in a change without another effect. Rows that the transaction has inserted may be among those of the table's rewrite.
	HasInserts bool
	// EndsTableRewrite is set in a change without another effect. The inserts that follow are not rows of the table's rewrite.
	EndsTableRewrite bool
	// Relatives has the ancestors and Partitions of a table with RowsCopied and no Before.
	Relatives []Relative
}

// IsTableRewriteNotice reports whether the change only describes the rows of a rewrite that an earlier change has announced.
func (c *TableChange) IsTableRewriteNotice() bool {
	return len(c.UpdatedColumns) > 0 || c.HasInserts || c.EndsTableRewrite
}

// HasEffect reports whether a subscriber may have to do anything.
func (c *TableChange) HasEffect() bool {
	return len(c.Removals)+len(c.Partitions)+len(c.Members) > 0 || c.HasNewParent || c.Before == nil || c.After == nil ||
		c.Before.Table.ID != c.After.Table.ID || c.hasChangedDefinition() ||
		slices.ContainsFunc(c.Inheritance, func(link Inheritance) bool { return link.State != LinkKept })
}

// hasChangedDefinition is false if Before has no Definition to compare with, as in a version 1 change log.
// The first Commit entry after an upgrade adds the definitions of all tables, without any DDL.
func (c *TableChange) hasChangedDefinition() bool {
	return c.Before.Definition != nil && !c.Before.Definition.IsEquivalent(c.After.Definition)
}

// ListWithMembers returns the change, followed by its Members.
func (c *TableChange) ListWithMembers() []TableChange { return append([]TableChange{*c}, c.Members...) }

// GetTableOID returns the publisher's OID of the table.
func (c *TableChange) GetTableOID() pg.OID { return cmp.Or(c.After, c.Before).Table.OID }

// IsRenamed reports whether the table stays in the slice under another name.
func (c *TableChange) IsRenamed() bool {
	return c.Before != nil && c.After != nil && c.Before.Table.Name != c.After.Table.Name
}

// IsColumnNew reports whether Before lacks the column with the given number.
func (c *TableChange) IsColumnNew(number int16) bool {
	return c.Before == nil || c.Before.Table.FindColumnByNumber(number) < 0
}

// HasRenamedLabel reports whether a label of an enum type has a new name.
func (c *TableChange) HasRenamedLabel() bool {
	return c.Before != nil && c.After != nil &&
		c.Before.Table.HasChangedType(c.After.Table, func(earlier, later *Type) bool { return len(earlier.ListRenamedLabels(later)) > 0 })
}

// AffectsRows reports whether a subscriber that ignored the change could have wrong rows without noticing.
func (c *TableChange) AffectsRows() bool {
	if c.Parent != nil {
		return false
	}
	if c.Before == nil || c.After == nil {
		return c.After != nil
	}
	return c.Rows != RowsKept || len(c.Removals) > 0 || c.Before.Table.HasRename(c.After.Table) || c.HasRenamedLabel()
}

// HasRemoval reports whether the change has a removal of the given kind.
func (c *TableChange) HasRemoval(kind RemovalKind) bool {
	return slices.ContainsFunc(c.Removals, func(removal Removal) bool { return removal.Kind == kind })
}

func appendSliceTable(dst []byte, table *SliceTable) []byte {
	return appendOptional(AppendTable(dst, table.Table), table.Definition, appendDefinition)
}

func readSliceTable(r *codec.Reader) *SliceTable {
	return &SliceTable{Table: ReadTable(r), Definition: readOptional(r, readDefinition)}
}

// AppendTableChange appends the encoding of change.
func AppendTableChange(dst []byte, change TableChange) []byte {
	dst = appendOptional(dst, change.Before, appendSliceTable)
	dst = appendOptional(dst, change.After, appendSliceTable)
	dst = codec.AppendBool(codec.AppendInteger(dst, change.Rows), change.IsFullyPublished)
	dst = codec.AppendList(dst, change.Removals, func(dst []byte, removal Removal) []byte {
		dst = AppendTableName(codec.AppendInteger(codec.AppendInteger(dst, removal.Kind), removal.OID), removal.Partition)
		dst = codec.AppendBool(AppendTableName(dst, removal.FormerName), removal.HasUnsentRows)
		return codec.AppendBool(codec.AppendBool(appendOptional(dst, removal.Bound, AppendBound), removal.IsUnpublished), removal.IsWithdrawn)
	})
	dst = codec.AppendBool(codec.AppendBool(codec.AppendBool(dst, change.StillExists), change.IsListed), change.HasNewParent)
	dst = codec.AppendBool(dst, change.IsPartitioned)
	dst = appendOptional(codec.AppendList(dst, change.Partitions, appendPartition), change.Parent, appendParent)
	dst = codec.AppendList(dst, change.Inheritance, appendInheritance)
	dst = codec.AppendList(dst, change.Members, func(dst []byte, member TableChange) []byte {
		return codec.AppendBool(codec.AppendInteger(appendSliceTable(appendSliceTable(dst, member.Before), member.After), member.Rows), member.IsFullyPublished)
	})
	dst = codec.AppendList(codec.AppendInteger(dst, change.Rewrite.FileNode), change.Rewrite.ConvertedColumns, codec.AppendInteger)
	dst = codec.AppendList(codec.AppendBool(dst, change.Rewrite.WasUnlogged), change.UpdatedColumns, codec.AppendInteger)
	dst = codec.AppendBool(dst, change.EndsTableRewrite)
	dst = appendOptional(dst, change.AddedValue, func(dst []byte, added *AddedValue) []byte {
		return codec.AppendBytes(codec.AppendBytes(dst, added.Column), added.Value)
	})
	dst = codec.AppendList(dst, change.DroppedColumns, codec.AppendInteger)
	if change.After == nil { // subscribers store slice removals, so their encoding must remain that of 0.4.0
		return dst
	}
	dst = codec.AppendBool(codec.AppendBool(dst, change.Rewrite.MayLackConversions), change.HasInserts)
	return codec.AppendList(dst, change.Relatives, appendRelative)
}

// ReadTableChange reads a value written by AppendTableChange.
func ReadTableChange(r *codec.Reader) TableChange {
	change := TableChange{
		Before: readOptional(r, readSliceTable), After: readOptional(r, readSliceTable),
		Rows: codec.ReadInteger[RowSource](r), IsFullyPublished: r.ReadBool(),
		Removals: codec.ReadList(r, func(r *codec.Reader) Removal {
			return Removal{
				Kind: codec.ReadInteger[RemovalKind](r), OID: codec.ReadInteger[pg.OID](r), Partition: ReadTableName(r), FormerName: ReadTableName(r),
				HasUnsentRows: r.ReadBool(), Bound: readOptional(r, ReadBound), IsUnpublished: r.ReadBool(), IsWithdrawn: r.ReadBool(),
			}
		}),
		StillExists: r.ReadBool(), IsListed: r.ReadBool(), HasNewParent: r.ReadBool(), IsPartitioned: r.ReadBool(),
		Partitions: codec.ReadList(r, readPartition), Parent: readOptional(r, readParent), Inheritance: codec.ReadList(r, readInheritance),
		Members: codec.ReadList(r, func(r *codec.Reader) TableChange {
			return TableChange{Before: readSliceTable(r), After: readSliceTable(r), Rows: codec.ReadInteger[RowSource](r), IsFullyPublished: r.ReadBool()}
		}),
		Rewrite: Rewrite{
			FileNode: codec.ReadInteger[pg.OID](r), ConvertedColumns: codec.ReadList(r, codec.ReadInteger[int16]),
			WasUnlogged: r.ReadBool(),
		},
		UpdatedColumns: codec.ReadList(r, codec.ReadInteger[int16]), EndsTableRewrite: r.ReadBool(),
		AddedValue: readOptional(r, func(r *codec.Reader) *AddedValue {
			return &AddedValue{Column: r.ReadString(), Value: bytes.Clone(r.ReadBytes())}
		}),
		DroppedColumns: codec.ReadList(r, codec.ReadInteger[int16]),
	}
	if change.After != nil {
		change.Rewrite.MayLackConversions = r.ReadBool()
		change.HasInserts = r.ReadBool()
		change.Relatives = codec.ReadList(r, readRelative)
	}
	hasBothVersions := change.Before != nil && change.After != nil
	switch {
	case change.Before == nil && change.After == nil, len(change.Removals) > 0 && !hasBothVersions:
		r.Fail()
	case slices.ContainsFunc(change.Relatives, func(relative Relative) bool { return len(relative.Numbers) != len(change.After.Table.Columns) }):
		r.Fail()
	case (change.Parent != nil) != (change.Rows == RowsInPartitions):
		r.Fail()
	case change.AddedValue != nil && (!hasBothVersions || change.After.Table.FindColumn(change.AddedValue.Column) < 0):
		r.Fail()
	}
	return change
}
