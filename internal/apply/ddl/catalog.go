package ddl

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// Catalog holds the subscriber's objects that some table changes name.
type Catalog struct {
	// Namespaces holds the number of objects in each schema that exists.
	Namespaces map[string]int
	Types      map[schema.TableName]*Type
	Tables     map[schema.TableName]*Table
	// StoreID identifies the subscription whose records the statements keep. It is 0 for an operator's command.
	StoreID store.ID

	bindings map[pg.OID]*Type // by the publisher's OID
	// isNameTaken has the names of the publisher's indexes that a relation of the subscriber has.
	isNameTaken map[schema.TableName]bool
}

// Type is a type of the subscriber.
type Type struct {
	OID, ArrayOID pg.OID
	Name          schema.TableName
	Kind          schema.TypeKind // schema.KindPseudo for the row type of a table, which has no DDL of its own
	Labels        []string
	LabelOIDs     []pg.OID
	Fields        []string
	// BaseName and BaseModifier describe the type on which a domain is defined.
	BaseName     string
	BaseModifier int32
	Constraints  []Constraint // of a domain

	Record    store.TypeRecord
	Ownership store.Ownership // as BindTypes has decided it
}

// Table is an ordinary or partitioned table of the subscriber.
type Table struct {
	OID                 pg.OID
	Name                schema.TableName
	PartitionStrategy   schema.PartitionStrategy
	PartitionColumns    []string
	HasDefaultPartition bool
	IsHypertable        bool
	HasChildren         bool
	HasRowSecurity      bool
	IsPartition         bool
	IsReferenced        bool     // by a foreign key
	Ancestors           []string // as SQL, from the nearest
	AncestorOIDs        []pg.OID
	Columns             []Column
	Indexes             []Index
	Constraints         []Constraint
	Identity            identityKind
	MayBePublished      bool // the subscriber has publications
	// RefusesFullIdentity reports that a publication could omit a column, which REPLICA IDENTITY FULL does not allow.
	RefusesFullIdentity bool

	// IsReplicated reports that the subscription has written the table.
	IsReplicated bool
	Ownership    store.Ownership
	// Records maps the OID of a publisher's table and its attnums to the columns that received its values.
	Records map[pg.OID]store.ColumnNumbers
	// HasUnverifiedRecords stands for store.MarkerUnverified.
	HasUnverifiedRecords bool
	// HasAdoptedRecords stands for store.MarkerAdopted.
	HasAdoptedRecords bool
	// ReorderedOIDs lists those of the table and its ancestors that have store.MarkerReordered.
	ReorderedOIDs []pg.OID
}

// Column is a column of the subscriber.
type Column struct {
	Name                               string
	Number                             int16
	TypeOID                            pg.OID
	TypeNamespace, TypeName            string
	TypeModifier                       int32
	ContainedTypes                     []pg.OID // each occurrence of a user-defined one, at any level
	UnconstrainedType                  string   // as SQL, the base type of a domain that has a default or a constraint; otherwise ""
	Collation                          string   // as SQL; "" for that of the type
	IsNotNull, HasDefault              bool
	IsIdentity, IsGenerated, IsVirtual bool
	Owner                              string // as SQL, the highest table that has the column and can therefore alter it
	OwnerOID                           pg.OID
	OwnerNumber                        int16

	store.ColumnHistory
	IsCreatedInOwner bool // an applier has added it to Owner
	// WasUnlisted reports that the column has left the column list at some time.
	WasUnlisted bool
}

// Index is an index of the subscriber on columns of the whole table.
type Index struct {
	OID                             pg.OID
	Name                            string
	Constraint                      string // "" unless a constraint owns it
	Columns                         []string
	IsUnique, IsPrimary, IsIdentity bool
	IsInherited                     bool // from the index of a partitioned table
	HasEqualNulls                   bool // NULLS NOT DISTINCT
}

// Constraint is a constraint of the subscriber other than a column's NOT NULL, or a unique index without one.
type Constraint struct {
	Name        string
	Kind        schema.ConstraintKind
	Columns     []string
	IndexOID    pg.OID // of the index that it owns or is, or 0
	IsInherited bool
	Owner       string // as SQL after ALTER, its domain or the highest table that has it
}

func (t *Table) findPrimaryKey() *Index {
	return findElement(t.Indexes, func(index Index) bool { return index.IsPrimary })
}

// FindColumn returns the named column, or nil.
func (t *Table) FindColumn(name string) *Column {
	return findElement(t.Columns, func(column Column) bool { return column.Name == name })
}

// GetLastColumnNumber returns 0 if the table is nil or has no column.
func (t *Table) GetLastColumnNumber() int16 {
	if t == nil || len(t.Columns) == 0 {
		return 0
	}
	return t.Columns[len(t.Columns)-1].Number
}

// IsColumnReplicated reports whether the subscription has created a column, or has ever written it.
func (t *Table) IsColumnReplicated(column *Column) bool {
	return t.HasColumnRecord(column) || column.IsCreated || column.IsDropped
}

// HasColumnRecord reports whether a column has received published values in this table, instead of only in its hierarchy.
func (t *Table) HasColumnRecord(column *Column) bool {
	for _, numbers := range t.Records {
		if slices.Contains(slices.Collect(maps.Values(numbers)), column.Number) {
			return true
		}
	}
	return false
}

// IsPartitionOf reports whether the table is a partition at any level below root.
func (t *Table) IsPartitionOf(root *Table) bool {
	return t.IsPartition && slices.Contains(t.AncestorOIDs, root.OID)
}

// GetSQLName returns the FROM item that selects exactly the table's rows.
func (t *Table) GetSQLName() string {
	if t.PartitionStrategy != 0 || t.IsHypertable {
		return t.Name.Quote()
	}
	return "ONLY " + t.Name.Quote()
}

func findElement[T any](elements []T, isMatch func(T) bool) *T {
	if index := slices.IndexFunc(elements, isMatch); index >= 0 {
		return &elements[index]
	}
	return nil
}

// Execute runs a statement in the connection's transaction. It returns the error that IgnoredStates permits
// as ignoredErr, and the transaction then continues.
func Execute(ctx context.Context, conn *pgx.Conn, statement Statement) (ignoredErr, err error) {
	if len(statement.IgnoredStates) == 0 {
		_, err = conn.Exec(ctx, statement.SQL)
		return nil, err
	}
	if _, err = conn.Exec(ctx, "SAVEPOINT pgfanout_optional"); err != nil {
		return nil, err
	}
	_, ignoredErr = conn.Exec(ctx, statement.SQL+"; RELEASE pgfanout_optional")
	state := sqlconn.GetErrorCode(ignoredErr)
	if ignoredErr == nil || !slices.ContainsFunc(statement.IgnoredStates, func(ignored string) bool { return strings.HasPrefix(state, ignored) }) {
		return nil, ignoredErr
	}
	_, err = conn.Exec(ctx, "ROLLBACK TO pgfanout_optional; RELEASE pgfanout_optional")
	return ignoredErr, err
}
