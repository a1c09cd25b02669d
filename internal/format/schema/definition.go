package schema

import (
	"bytes"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// Definition holds the properties of a table that DDL needs and rows do not.
type Definition struct {
	NotNullColumns []int16 // attnums in ascending order; from PostgreSQL 18 the constraint may be NOT VALID
	Indexes        []Index
	Enums          []Enum // the enum types that the columns contain
	PartitionKey   PartitionKey
	PartitionBound string // relpartbound as a node tree; empty unless Relation.Parent is the direct parent

	Constraints   []Constraint
	InheritedOIDs []pg.OID // the parents of a table that is not a partition; not set in a SliceTable
	// GeneratedColumns has, in a SliceTable, only those that are unpublished because they are generated.
	GeneratedColumns []GeneratedColumn
	// IsVersion2 reports that the definition comes from a version 2 change log, and so lacks Constraints, InheritedOIDs and Index.OID.
	IsVersion2 bool
}

// GeneratedColumn is a column that a subscriber can compute itself.
type GeneratedColumn struct {
	Number int16
	Name   string
	// ExpressionOID is that of its pg_attrdef row, which SET EXPRESSION and ALTER COLUMN TYPE replace. It is 0 if unknown.
	ExpressionOID    pg.OID
	ExpressionDigest uint32 // as in a Constraint; 0 if unknown
	StructureDigest  uint32 // the same without column numbers, which can differ between partitions
}

// HasNewExpression reports whether later is a version of the same column that may compute other values.
func (c GeneratedColumn) HasNewExpression(later GeneratedColumn) bool {
	return later.Number == c.Number && c.ExpressionOID != 0 && later.ExpressionOID != c.ExpressionOID &&
		(c.ExpressionDigest == 0 || later.ExpressionDigest != c.ExpressionDigest)
}

// FindOwnExpression returns a generated column of a partition whose expression is not that of ancestor.
func (t *SliceTable) FindOwnExpression(ancestor *SliceTable) (_ GeneratedColumn, isFound bool) {
	if t.Definition == nil || ancestor.Definition == nil {
		return GeneratedColumn{}, false
	}
	for _, own := range t.Definition.GeneratedColumns {
		hasSameNumbers := slices.EqualFunc(t.Table.Columns, ancestor.Table.Columns, func(a, b Column) bool { return a.Name == b.Name && a.Number == b.Number })
		if slices.ContainsFunc(ancestor.Definition.GeneratedColumns, func(inherited GeneratedColumn) bool {
			return inherited.Name == own.Name && min(inherited.StructureDigest, own.StructureDigest) != 0 &&
				(inherited.StructureDigest != own.StructureDigest || hasSameNumbers && inherited.ExpressionDigest != own.ExpressionDigest)
		}) {
			return own, true
		}
	}
	return GeneratedColumn{}, false
}

// IsEquivalent reports whether later, which may be nil, has the same value in each field that the receiver has.
func (d *Definition) IsEquivalent(later *Definition) bool {
	encode := appendDefinition
	if d.IsVersion2 {
		encode = appendVersion2Definition
	}
	return later != nil && bytes.Equal(encode(nil, d), encode(nil, later))
}

// Index is a primary key, a replica identity index, or an ascending B-tree on columns of the whole table.
type Index struct {
	OID        pg.OID // ALTER COLUMN TYPE and SET EXPRESSION of one of its columns assign a new one; 0 if unknown
	Name       string
	Columns    []int16 // attnums of the key columns
	Properties IndexProperties
}

// IndexProperties is a set of the properties of an Index.
type IndexProperties uint8

// The properties of an index.
const (
	IndexPrimary IndexProperties = 1 << iota
	IndexIdentity
	IndexUnique
	IndexDeferrable
	IndexTemporal // its last column is WITHOUT OVERLAPS
	IndexInvalid  // a concurrent build or drop is in progress
	// IndexNullsNotDistinct may be absent if the index is older than version 4 of the catalog checkpoint.
	IndexNullsNotDistinct
)

// Has reports whether the index has any of properties.
func (i Index) Has(properties IndexProperties) bool { return i.Properties&properties != 0 }

// IsKey reports whether the index is the primary key or the replica identity.
func (i Index) IsKey() bool { return i.Has(IndexPrimary | IndexIdentity) }

// Enum lists the labels of an enum type in sort order.
type Enum struct {
	Type   pg.OID
	Labels []string
}

// PartitionStrategy is pg_partitioned_table.partstrat, or 0 for a table that is not partitioned.
type PartitionStrategy uint8

// The partition strategies.
const (
	PartitionByHash  PartitionStrategy = 'h'
	PartitionByList  PartitionStrategy = 'l'
	PartitionByRange PartitionStrategy = 'r'
)

// PartitionKey is a row of pg_partitioned_table.
type PartitionKey struct {
	Strategy PartitionStrategy
	Columns  []PartitionColumn
}

// PartitionColumn is one element of a PartitionKey.
type PartitionColumn struct {
	Number        int16 // attnum, or 0 for an expression
	OperatorClass pg.OID
	Collation     pg.OID
}

func appendDefinition(dst []byte, definition *Definition) []byte {
	dst = appendVersion2Definition(dst, definition)
	for _, index := range definition.Indexes {
		dst = codec.AppendInteger(dst, index.OID)
	}
	dst = codec.AppendList(dst, definition.Constraints, appendConstraint)
	dst = codec.AppendList(dst, definition.GeneratedColumns, func(dst []byte, column GeneratedColumn) []byte {
		dst = codec.AppendBytes(codec.AppendInteger(dst, column.Number), column.Name)
		return codec.AppendInteger(codec.AppendInteger(codec.AppendInteger(dst, column.ExpressionOID), column.ExpressionDigest), column.StructureDigest)
	})
	return codec.AppendBool(codec.AppendList(dst, definition.InheritedOIDs, codec.AppendInteger), definition.IsVersion2)
}

func readDefinition(r *codec.Reader) *Definition {
	definition := readVersion2Definition(r)
	for position := range definition.Indexes {
		definition.Indexes[position].OID = codec.ReadInteger[pg.OID](r)
	}
	definition.Constraints = codec.ReadList(r, readConstraint)
	definition.GeneratedColumns = codec.ReadList(r, func(r *codec.Reader) GeneratedColumn {
		return GeneratedColumn{
			Number: codec.ReadInteger[int16](r), Name: r.ReadString(), ExpressionOID: codec.ReadInteger[pg.OID](r),
			ExpressionDigest: codec.ReadInteger[uint32](r), StructureDigest: codec.ReadInteger[uint32](r),
		}
	})
	definition.InheritedOIDs = codec.ReadList(r, codec.ReadInteger[pg.OID])
	definition.IsVersion2 = r.ReadBool()
	return definition
}

func appendVersion2Definition(dst []byte, definition *Definition) []byte {
	dst = codec.AppendList(dst, definition.NotNullColumns, codec.AppendInteger)
	dst = codec.AppendList(dst, definition.Indexes, func(dst []byte, index Index) []byte {
		dst = codec.AppendList(codec.AppendBytes(dst, index.Name), index.Columns, codec.AppendInteger)
		return codec.AppendInteger(dst, index.Properties)
	})
	dst = codec.AppendList(dst, definition.Enums, func(dst []byte, enum Enum) []byte {
		return codec.AppendList(codec.AppendInteger(dst, enum.Type), enum.Labels, codec.AppendBytes)
	})
	dst = codec.AppendInteger(dst, definition.PartitionKey.Strategy)
	dst = codec.AppendList(dst, definition.PartitionKey.Columns, func(dst []byte, column PartitionColumn) []byte {
		return codec.AppendInteger(codec.AppendInteger(codec.AppendInteger(dst, column.Number), column.OperatorClass), column.Collation)
	})
	return codec.AppendBytes(dst, definition.PartitionBound)
}

func readVersion2Definition(r *codec.Reader) *Definition {
	return &Definition{
		IsVersion2:     true,
		NotNullColumns: codec.ReadList(r, codec.ReadInteger[int16]),
		Indexes: codec.ReadList(r, func(r *codec.Reader) Index {
			return Index{Name: r.ReadString(), Columns: codec.ReadList(r, codec.ReadInteger[int16]), Properties: codec.ReadInteger[IndexProperties](r)}
		}),
		Enums: codec.ReadList(r, func(r *codec.Reader) Enum {
			return Enum{Type: codec.ReadInteger[pg.OID](r), Labels: codec.ReadList(r, (*codec.Reader).ReadString)}
		}),
		PartitionKey: PartitionKey{
			Strategy: codec.ReadInteger[PartitionStrategy](r),
			Columns: codec.ReadList(r, func(r *codec.Reader) PartitionColumn {
				return PartitionColumn{
					Number: codec.ReadInteger[int16](r), OperatorClass: codec.ReadInteger[pg.OID](r), Collation: codec.ReadInteger[pg.OID](r),
				}
			}),
		},
		PartitionBound: r.ReadString(),
	}
}

// appendOptional appends whether value is present, and then the value.
func appendOptional[T any](dst []byte, value *T, appendValue func([]byte, *T) []byte) []byte {
	dst = codec.AppendBool(dst, value != nil)
	if value == nil {
		return dst
	}
	return appendValue(dst, value)
}

func readOptional[T any](r *codec.Reader, readValue func(*codec.Reader) *T) *T {
	if !r.ReadBool() {
		return nil
	}
	return readValue(r)
}
