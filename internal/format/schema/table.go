// Package schema describes the publisher's types, tables and publications. Values are immutable
// once built, and names are in the publisher's server encoding.
package schema

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/weakcache"
)

// TypeKind is pg_type.typtype, with arrays distinguished from other base types.
type TypeKind uint8

// The kinds of type.
const (
	KindBase       TypeKind = 'b'
	KindArray      TypeKind = 'a'
	KindComposite  TypeKind = 'c'
	KindDomain     TypeKind = 'd'
	KindEnum       TypeKind = 'e'
	KindRange      TypeKind = 'r'
	KindMultirange TypeKind = 'm'
	KindPseudo     TypeKind = 'p'
)

// Storage is the on-disk layout of a value.
type Storage struct {
	Length    int16 // typlen: -1 for a varlena, -2 for a C string
	Alignment uint8 // in bytes: 1, 2, 4 or 8
}

// Type describes a type and, recursively, the types that it contains.
type Type struct {
	OID       pg.OID
	Namespace string
	Name      string
	Kind      TypeKind
	Storage   Storage
	// Element is an array's element type, a domain's base type, a range's subtype or a multirange's
	// range type.
	Element      *Type
	BaseModifier int32       // of a domain: the type modifier that it gives to Element
	Fields       []Field     // of a composite type, in attnum order, including dropped fields
	Labels       []EnumLabel // of an enum type, sorted by OID
}

// Field is an attribute of a composite type.
type Field struct {
	Name         string
	Type         *Type // nil if the field was dropped
	TypeModifier int32
	Storage      Storage
}

// EnumLabel is a row of pg_enum.
type EnumLabel struct {
	OID  pg.OID
	Name string
}

// ListRenamedLabels returns the old and the new name of each label that has another name in later.
func (t *Type) ListRenamedLabels(later *Type) (renamed [][2]string) {
	for _, label := range t.Labels {
		index, exists := slices.BinarySearchFunc(later.Labels, label.OID, func(candidate EnumLabel, oid pg.OID) int { return cmp.Compare(candidate.OID, oid) })
		if exists && later.Labels[index].Name != label.Name {
			renamed = append(renamed, [2]string{label.Name, later.Labels[index].Name})
		}
	}
	return renamed
}

// GetName returns the schema-qualified name of the type.
func (t *Type) GetName() TableName { return TableName{Namespace: t.Namespace, Name: t.Name} }

// GetBaseType returns the type with all enclosing domains removed.
func (t *Type) GetBaseType() *Type {
	for t.Kind == KindDomain {
		t = t.Element
	}
	return t
}

// Column is a column that is not dropped.
type Column struct {
	Name         string
	Type         *Type
	TypeModifier int32
	Number       int16 // attnum
	IsKey        bool  // part of the replica identity; true for every column under IdentityFull
	Generated    uint8 // attgenerated: 0, 's' (stored) or 'v' (virtual)
}

// Identity tells how UPDATE and DELETE identify a row.
type Identity uint8

// The effective replica identities.
const (
	IdentityNone Identity = 'n' // NOTHING, or DEFAULT without a usable primary key
	IdentityKey  Identity = 'k' // the primary key or a unique index
	IdentityFull Identity = 'f' // all columns; duplicate rows are possible
)

// Origin is a set of circumstances in which a transaction with DDL has written a row.
type Origin uint8

// The origins of rows.
const (
	OriginTableRewrite Origin = 1 << iota // by a rewrite of the table
	OriginDetached                        // after it detached the table from a partition ancestor
)

// TableName is a schema-qualified name.
type TableName struct {
	Namespace string `json:"namespace"`
	Name      string `json:"name"`
}

func (n TableName) String() string { return n.Namespace + "." + n.Name }

// Quote returns the name as SQL.
func (n TableName) Quote() string { return pg.QuoteIdentifier(n.Namespace, n.Name) }

// TableID is a hash of a table descriptor's contents, so it is the same on every relay.
type TableID uint64

// Table is one version of a table's descriptor. A tuple has one value for each of Columns.
type Table struct {
	ID       TableID // set by Seal
	OID      pg.OID
	Name     TableName
	Identity Identity
	Columns  []Column // in attnum order
	// Bound is set in a stream to an applier if the key is unique only among the rows of one partition.
	Bound *Bound
	// Origin is set only in the descriptors of the change log's rows.
	Origin Origin

	encodedSize       int  // set by Seal
	repeatsLargeTypes bool // ID is the hash of an encoding of an earlier format; see sharesNoTypes
}

// ListTypes returns each type that the columns contain once, after the types that it contains.
func (t *Table) ListTypes() (types []*Type) {
	isListed := map[pg.OID]bool{}
	var visitType func(*Type)
	visitType = func(visited *Type) {
		if visited == nil || isListed[visited.OID] {
			return
		}
		isListed[visited.OID] = true
		visitType(visited.Element)
		for _, field := range visited.Fields {
			visitType(field.Type)
		}
		types = append(types, visited)
	}
	for _, column := range t.Columns {
		visitType(column.Type)
	}
	return types
}

// IndexTypes returns the result of ListTypes by OID.
func (t *Table) IndexTypes() map[pg.OID]*Type {
	types := map[pg.OID]*Type{}
	for _, contained := range t.ListTypes() {
		types[contained.OID] = contained
	}
	return types
}

// HasChangedType reports whether isChanged holds for the two versions of a type that both tables contain.
func (t *Table) HasChangedType(later *Table, isChanged func(earlier, later *Type) bool) bool {
	earlierTypes := t.IndexTypes()
	return slices.ContainsFunc(later.ListTypes(), func(laterType *Type) bool {
		return earlierTypes[laterType.OID] != nil && isChanged(earlierTypes[laterType.OID], laterType)
	})
}

// ListKeyNumbers returns the attnums of the replica identity, or nil unless that is IdentityKey.
func (t *Table) ListKeyNumbers() (numbers []int16) {
	for _, column := range t.Columns {
		if column.IsKey && t.Identity == IdentityKey {
			numbers = append(numbers, column.Number)
		}
	}
	return numbers
}

// ListRenamedColumns returns the old and the new name of each column that has another name in later.
func (t *Table) ListRenamedColumns(later *Table) (renamed [][2]string) {
	for _, column := range t.Columns {
		if index := later.FindColumnByNumber(column.Number); index >= 0 && later.Columns[index].Name != column.Name {
			renamed = append(renamed, [2]string{column.Name, later.Columns[index].Name})
		}
	}
	return renamed
}

// HasRename reports whether later has another name for the table, or for one of its columns.
func (t *Table) HasRename(later *Table) bool {
	return later.Name != t.Name || len(t.ListRenamedColumns(later)) > 0
}

// FindColumnByNumber returns the index in Columns of the column with the given attnum, or -1.
func (t *Table) FindColumnByNumber(number int16) int {
	index, exists := slices.BinarySearchFunc(t.Columns, number, func(column Column, number int16) int { return cmp.Compare(column.Number, number) })
	if !exists {
		return -1
	}
	return index
}

// FindColumn returns the index in Columns of the named column, or -1.
func (t *Table) FindColumn(name string) int {
	return slices.IndexFunc(t.Columns, func(column Column) bool { return column.Name == name })
}

// Seal computes ID and returns the table, which must not be modified afterwards.
func (t *Table) Seal() *Table {
	encoding := encodingPool.Get().(*[]byte)
	defer encodingPool.Put(encoding)
	*encoding = AppendTable((*encoding)[:0], t)
	t.ID = computeTableID(*encoding)
	t.encodedSize = len(*encoding)
	return t
}

// GetEncodedSize returns the size of a sealed table's encoding.
func (t *Table) GetEncodedSize() int { return t.encodedSize }

var (
	encodingPool = sync.Pool{New: func() any { return new([]byte) }}
	sharedTables weakcache.Cache[TableID, Table]
)

// Intern returns the one copy of a sealed table that all callers share.
func (t *Table) Intern() *Table { return sharedTables.Intern(t.ID, t) }

// FindInternedTable returns the result of an earlier Intern if something still refers to it, or nil.
func FindInternedTable(id TableID) *Table { return sharedTables.Find(id) }

// FindEncodedTable is FindInternedTable for a result of AppendTable.
func FindEncodedTable(encoding []byte) *Table { return FindInternedTable(computeTableID(encoding)) }

func computeTableID(encoding []byte) TableID {
	sum := sha256.Sum256(encoding)
	return TableID(binary.LittleEndian.Uint64(sum[:]))
}
