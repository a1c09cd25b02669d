package schema

import (
	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// Partition is the parent and the bound of one table of the publisher.
type Partition struct {
	OID        pg.OID
	Name       TableName
	FormerName TableName // set if the change renames a partition whose rows are published by an ancestor
	Parent     TableName
	KeyColumns []string        // of Parent; "" stands for an expression
	Values     PartitionValues // the zero value if the bound is unknown or outside the slice
	// HasNewBound reports that the table had the same parent, but another bound, before the change.
	HasNewBound bool
	// IsReattached reports, in the change of a parent, that its bound was not in force for a part of the transaction.
	IsReattached bool
	// IsHidden reports, for a former partition, that it is in DetachStageHidden. Every state of its parent then lists it.
	IsHidden bool
	Bound    *Bound // as in Removal, for a partition whose rows are published by an ancestor
}

// Parent describes a partitioned table whose partitions are published under their own names.
type Parent struct {
	// IsPublished is false if only partitions of the table are. Its descriptors then have no columns.
	IsPublished bool
	IsNew       bool // the change has created the table
	EntersEmpty bool // the change adds the table to the slice, and no leaf is below it
	// KeySQL follows PARTITION BY. It is "" unless every key of the partition tree consists of columns with
	// built-in operator classes and collations, which assign a row to the same partition on every server.
	KeySQL string
	// RequiredEncoding and RequiredCollation, unless they are "", are the server_encoding and the result of
	// Database.FormatCollation that such a server must have.
	RequiredEncoding, RequiredCollation string
	// FormerPartitions has the OID and the Name of each table that the change has detached from the table, or has dropped.
	// Values.IsDefault marks an unpublished one that is now its default partition, and has tables of the slice below it.
	FormerPartitions []Partition
	// DepartedMembers has the OID and the Name of each partition that leaves the slice because an ancestor ceases to publish its rows,
	// unless another parent is between it and the table.
	DepartedMembers []Partition
	// AncestorOIDs has the ancestors of an unpublished table, from the nearest. Their names and bounds are outside the slice.
	AncestorOIDs []pg.OID
}

// EndsRowDelivery reports whether rows that may have arrived under the table's name leave the slice, although the table still exists.
func (c *TableChange) EndsRowDelivery() bool {
	if c.Parent != nil && !c.Parent.IsPublished {
		return len(c.Parent.DepartedMembers) > 0
	}
	return c.After == nil && c.StillExists
}

// Inheritance links a table to a parent that is also a table of the slice.
type Inheritance struct {
	ParentOID pg.OID
	Parent    TableName
	State     LinkState
}

// LinkState is the effect of a change on an Inheritance.
type LinkState uint8

// The states of a link.
const (
	LinkKept LinkState = iota
	LinkAdded
	LinkRemoved
	LinkDiscovered // it was added at an unknown time, because the table's earlier definition had no links
)

// FormatCollation returns datlocprovider, followed by the locale by which that provider sorts.
func (d *Database) FormatCollation() string {
	if d.LocaleProvider == 'c' {
		return "c" + d.Collate
	}
	return string(rune(d.LocaleProvider)) + d.Locale
}

func appendPartition(dst []byte, partition Partition) []byte {
	dst = codec.AppendInteger(dst, partition.OID)
	dst = AppendTableName(AppendTableName(AppendTableName(dst, partition.Name), partition.FormerName), partition.Parent)
	dst = appendPartitionValues(codec.AppendList(dst, partition.KeyColumns, codec.AppendBytes), partition.Values)
	dst = codec.AppendBool(codec.AppendBool(codec.AppendBool(dst, partition.HasNewBound), partition.IsReattached), partition.IsHidden)
	return appendOptional(dst, partition.Bound, AppendBound)
}

func readPartition(r *codec.Reader) Partition {
	return Partition{
		OID: codec.ReadInteger[pg.OID](r), Name: ReadTableName(r), FormerName: ReadTableName(r), Parent: ReadTableName(r),
		KeyColumns: codec.ReadList(r, (*codec.Reader).ReadString), Values: readPartitionValues(r), HasNewBound: r.ReadBool(), IsReattached: r.ReadBool(),
		IsHidden: r.ReadBool(), Bound: readOptional(r, ReadBound),
	}
}

func appendParent(dst []byte, parent *Parent) []byte {
	dst = codec.AppendBool(codec.AppendBool(codec.AppendBool(dst, parent.IsPublished), parent.IsNew), parent.EntersEmpty)
	dst = codec.AppendBytes(dst, parent.KeySQL)
	dst = codec.AppendBytes(codec.AppendBytes(dst, parent.RequiredEncoding), parent.RequiredCollation)
	dst = codec.AppendList(codec.AppendList(dst, parent.FormerPartitions, appendPartition), parent.DepartedMembers, appendPartition)
	return codec.AppendList(dst, parent.AncestorOIDs, codec.AppendInteger)
}

func readParent(r *codec.Reader) *Parent {
	return &Parent{
		IsPublished: r.ReadBool(), IsNew: r.ReadBool(), EntersEmpty: r.ReadBool(),
		KeySQL: r.ReadString(), RequiredEncoding: r.ReadString(), RequiredCollation: r.ReadString(),
		FormerPartitions: codec.ReadList(r, readPartition), DepartedMembers: codec.ReadList(r, readPartition),
		AncestorOIDs: codec.ReadList(r, codec.ReadInteger[pg.OID]),
	}
}

func appendInheritance(dst []byte, link Inheritance) []byte {
	return codec.AppendInteger(AppendTableName(codec.AppendInteger(dst, link.ParentOID), link.Parent), link.State)
}

func readInheritance(r *codec.Reader) Inheritance {
	return Inheritance{ParentOID: codec.ReadInteger[pg.OID](r), Parent: ReadTableName(r), State: codec.ReadInteger[LinkState](r)}
}
