// Package target models a subscriber's table and writes row changes to it.
//
// The model tells the planner which changes can be merged or reordered without hiding a conflict,
// and the writer which statement and parameter format each change needs.
package target

import (
	"fmt"
	"sync"
	"sync/atomic"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// SchemaError reports a subscriber table that cannot receive the published rows.
type SchemaError struct{ Message string }

func (e *SchemaError) Error() string { return e.Message }

func newSchemaError(format string, arguments ...any) error {
	return &SchemaError{Message: fmt.Sprintf(format, arguments...)}
}

// Table maps one published descriptor to a table of the subscriber. Column indexes refer to the
// descriptor's columns.
type Table struct {
	Source  *schema.Table
	OID     pg.OID
	Columns []Column

	// Key lists the columns of a unique index that the old tuple covers. It is nil if there is none;
	// then each UPDATE and DELETE needs its own statement.
	Key []int
	// HasOtherUniqueIndex reports a unique index or exclusion constraint that Key does not imply.
	HasOtherUniqueIndex bool
	// OtherUniqueKeys lists those of them that are plain B-trees on published columns, and
	// HasOpaqueUniqueIndex reports that there are more.
	OtherUniqueKeys      []UniqueKey
	HasOpaqueUniqueIndex bool
	// IsSequential reports that every change needs its own statement, in stream order, because of a
	// trigger, a rule or a deferrable constraint.
	IsSequential bool
	// DeferrableKeys lists the deferrable unique constraints, which PostgreSQL does not enforce while
	// session_replication_role is replica.
	DeferrableKeys []UniqueKey

	definition         *definition
	name               string   // as SQL, with ONLY unless the table is partitioned
	matchColumns       []int    // identify the row of an UPDATE or DELETE
	checks             []string // CHECK expressions on published columns only
	unpublishedColumns []string // as SQL, without generated columns
	canCopy            bool
	canScanBackward    bool // see getNewestVersionCondition
	insertedCount      atomic.Uint64
	statementMutex     sync.Mutex
	statements         map[string]string // SQL by encoded shape
}

// UniqueKey is a unique index on published columns.
type UniqueKey struct {
	Name             string
	Columns          []int
	AreNullsDistinct bool
}

// Column is the subscriber's column for one published column.
type Column struct {
	Number    int16 // the subscriber's attnum
	IsNotNull bool
	// IsUnique reports that a unique index or exclusion constraint other than Key reads the column.
	IsUnique bool
	// IsChecked reports that a CHECK constraint which Validate evaluates reads the column.
	IsChecked bool
	// IsInIndexRow reports that an index stores the column, and so limits the size of its values.
	IsInIndexRow bool
	// IsRestricted reports that only writing a value shows whether the subscriber accepts it.
	IsRestricted bool

	columnType *typeNode // the base type

	name             string // as SQL
	baseType         string // as SQL, without domains and type modifier
	comparedType     string // as SQL, without domains
	equalityOperator string // as SQL
	parameterType    pg.OID // the base type, or text
	isText           bool   // values are sent as text and cast to baseType
	isArray          bool
	isIdentityAlways bool
	maxLength        int  // in characters, of a varchar that may be narrower than the publisher's column; else 0
	isUTF8           bool // otherwise maxLength is compared with bytes
	isIndexed        bool // by a B-tree with the type's default equality operator
}

// OperationKind is the kind of an Operation.
type OperationKind uint8

// The kinds of operation.
const (
	Insert OperationKind = 1 << iota
	Update
	Delete
	// Validate evaluates the CHECK constraints on a row version that merging left unwritten.
	Validate
	// VerifyUnique looks for duplicates of New in DeferrableKeys, or in the whole table if New is nil.
	VerifyUnique
)

// Operation is a row change. Old is empty in an Update whose replica identity did not change.
type Operation struct {
	Old, New entry.Tuple
	Kind     OperationKind
	// HasUnchanged reports that New has an unchanged TOAST value.
	HasUnchanged bool
}

// GetIdentity returns the tuple that holds the replica identity of the affected row.
func (o *Operation) GetIdentity() entry.Tuple {
	if len(o.Old) > 0 {
		return o.Old
	}
	return o.New
}

// GetMatchColumns returns the columns that find the row of an UPDATE or DELETE.
func (t *Table) GetMatchColumns() []int { return t.matchColumns }

// GetSQLName returns the table's name for TRUNCATE, DELETE and SELECT.
func (t *Table) GetSQLName() string { return t.name }
