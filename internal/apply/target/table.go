// Package target models a subscriber's table and writes row changes to it.
//
// The model tells the planner which changes can be merged or reordered without hiding a conflict,
// and the writer which statement and parameter format each change needs.
package target

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// Table maps one published descriptor to a table of the subscriber. Column indexes refer to the
// descriptor's columns.
type Table struct {
	Source  *schema.Table
	OID     pg.OID
	Columns []Column

	// Key lists the columns of a unique index that the old tuple covers. It is nil if there is none.
	Key []int
	// HasOtherUniqueIndex reports a unique index or exclusion constraint that Key does not imply.
	HasOtherUniqueIndex bool
	// OtherUniqueKeys lists those of them that are plain B-trees on published columns, and
	// HasOpaqueUniqueIndex reports that there are more.
	OtherUniqueKeys      []UniqueKey
	HasOpaqueUniqueIndex bool
	// ProbableUniqueKeys has, for each of them, the columns in which conflicting rows are usually equal.
	ProbableUniqueKeys []UniqueKey
	// UniqueScope lists the match columns in which two rows are always identical if they conflict in any of them.
	UniqueScope []int
	// IsSequential reports QueryKinds, code of a less privileged owner, a publication that omits an action,
	// a rule or a deferrable constraint. Even INSERTs then need the planner.
	IsSequential bool
	// IsolatedKinds has the kinds of operation that run a trigger or a default which can observe its transaction. A
	// publisher's transaction with one of them must be the only one in its subscriber transaction.
	IsolatedKinds OperationKind
	// QueryKinds has those of IsolatedKinds whose trigger or default can read and write any table.
	QueryKinds OperationKind
	// BarrierKinds has the kinds that need their own statement, in stream order with all others. It includes QueryKinds.
	BarrierKinds OperationKind
	// BatchedKinds has those of QueryKinds that accept Operation.IsBatched. The next seven fields describe them.
	BatchedKinds OperationKind
	// OrderedKinds must run in stream order with those of all tables, and KeepsTriggerOrder reports that one statement can have several.
	OrderedKinds      OperationKind
	KeepsTriggerOrder bool
	// ReadingKinds has those of OrderedKinds that read a replicated table, and so remain BarrierKinds.
	ReadingKinds OperationKind
	// RowChangingKinds has those of OrderedKinds that update or delete rows of another table.
	RowChangingKinds OperationKind
	// SharedTimeKinds read the start time of the batch. VersionedKinds can also store that time in another table, so two
	// transactions that change one row need different batches.
	SharedTimeKinds, VersionedKinds OperationKind
	// DeclaredKinds fire a trigger that the operator has declared row-local. It may read the start time of any batch.
	DeclaredKinds OperationKind
	// MayDeferTriggers reports that QueryKinds can leave deferred trigger events, and HasDeferrableTriggers that
	// those can be the table's own.
	MayDeferTriggers, HasDeferrableTriggers bool
	// DeferrableKeys lists the deferrable unique constraints, which PostgreSQL does not enforce while
	// session_replication_role is replica.
	DeferrableKeys []UniqueKey

	definition         *definition
	name               string                     // as SQL, with ONLY unless the table is partitioned
	matchColumns       []int                      // identify the row of an UPDATE or DELETE
	checks             map[OperationKind][]string // for each kind of validation, on published columns only
	unpublishedColumns []string                   // as SQL, without generated columns
	canCopy            bool
	root               *partition
	keyIndex           keyIndex
	insertedCount      atomic.Uint64
	leafRecord         atomic.Pointer[leafRecord]
	statementMutex     sync.Mutex
	statements         map[shape]string

	timeDefaults               []defaultRow
	triggerKinds               OperationKind
	triggerGuards              []string // see triggerProof
	hasOnlyProvenCode          bool     // which changes no setting
	hasColumnTriggers          bool
	hasBeforeRowTriggers       bool
	hasBeforeStatementTriggers bool
	hasCode                    bool      // its statements can call a function that depends on search_path or the role
	refusesMerge               bool      // because of a rule or a statement trigger
	executor                   *executor // nil unless IsConfined
	executorRole               executorRole
	ownerRole                  string // as SQL, if IsolatedKinds run as another role than the connection's
}

// UniqueKey is a unique index on published columns.
type UniqueKey struct {
	Name             string
	Columns          []int
	AreNullsDistinct bool

	hasExpressions bool
}

// Column is the subscriber's column for one published column.
type Column struct {
	Number    int16 // the subscriber's attnum
	IsNotNull bool
	// IsUnique reports that a unique index or exclusion constraint other than Key reads the column.
	IsUnique bool
	// Validations has Validate and ValidateIndexRow if they read the column.
	Validations OperationKind
	// HasSizeLimit reports that an index stores the column or its elements, or that it has a variable length and STORAGE PLAIN.
	HasSizeLimit bool
	// IsRestricted reports that only writing a value shows whether the subscriber accepts it.
	IsRestricted bool

	columnType *typeNode  // the base type
	normalize  normalizer // nil if values that match are identical

	name             string // as SQL
	baseType         string // as SQL, without domains and type modifier
	intermediateType string // see getIntermediateType
	storedType       string // as SQL, without domains, and with the type modifier unless a cast to it would truncate
	collation        string // a COLLATE clause, or empty
	equalityOperator string // as SQL
	parameterType    pg.OID // the base type, or text
	arrayType        pg.OID // of the base type
	enumArrayType    pg.OID // only after avoidEnumName
	isText           bool   // values are sent as text and cast to baseType
	isBytewise       bool   // equal values are identical
	mayHaveNulls     bool
	isPartitionKey   bool // of the table or of a partition
	isArray          bool
	isIdentityAlways bool
	maxLength        int  // in characters, of a varchar that may be narrower than the publisher's column; else 0
	isUTF8           bool // otherwise maxLength is compared with bytes

	transcodedEncoding string // from which a Writer converts the values, or ""
	isIndexed          bool   // as one of the leading columns of a B-tree or hash index
}

// OperationKind is the kind of an Operation.
type OperationKind uint16

// The kinds of operation.
const (
	Insert OperationKind = 1 << iota
	Update
	Delete
	// Validate evaluates the CHECK constraints on a row version that merging left unwritten.
	Validate
	// ValidateIndexRow evaluates the expressions of the B-trees on such a version. It also fails for an index
	// row that compression would make small enough.
	ValidateIndexRow
	// VerifyUnique looks for duplicates of New in DeferrableKeys, or in the whole table if New is nil.
	VerifyUnique
	// ProbeUnique fails if another row has one of the OtherUniqueKeys of New, a version that merging left unwritten.
	ProbeUnique
	// ProbeKey fails if a row has the Key of Old, a key that merging left unwritten.
	ProbeKey
	// CountKey is a change of the number of rows that have the DeferrableKeys of New, whose unchanged values are
	// those of the row Old. The operations of one statement fail if two rows have a key after some Transaction.
	CountKey
	// FireDeferredTriggers fires the pending trigger events, as a commit would.
	FireDeferredTriggers
	// Truncate stands for a Truncation.
	Truncate
	// lockRow locks the row Old if it exists, and requireRow fails otherwise.
	lockRow
	requireRow
	// compareRow is the statement of QueueComparison.
	compareRow
)

// IsChange reports whether the kind is Insert, Update or Delete.
func (k OperationKind) IsChange() bool { return k&(Insert|Update|Delete) != 0 }

// Operation is a row change. Old is empty in an Update whose replica identity did not change.
type Operation struct {
	Old, New entry.Tuple
	Kind     OperationKind
	// HasUnchanged reports that New has an unchanged TOAST value.
	HasUnchanged bool
	// MayMatchOwnRow reports, for a table without Key, that the publisher's transaction has written a row of it before.
	MayMatchOwnRow bool
	// KeepsDeferrableKeys makes an Update fail if it changes one of them, so that it needs no CountKey.
	KeepsDeferrableKeys bool
	// IsPrepared reports that the transaction will be prepared, and so must lock only the partitions that it changes.
	IsPrepared bool
	// IsBatched exempts the change from Table.IsolatedKinds. It requires Table.BatchedKinds, or a default that may read the start time of the batch.
	IsBatched bool
	// HasSeveralRoles leaves FireDeferredTriggers the connection's role, because one statement has one role.
	HasSeveralRoles bool
	// Transaction numbers the publisher's transactions from 1, and is negated if the row loses the key. Only for CountKey.
	Transaction int32
	// TimeOffset, unless it is 0, gives an Insert the start time of its publisher's transaction, in microseconds; see timedefault.go.
	TimeOffset int32
}

// getTag returns the number that tells a statement what to do with the row.
func (o *Operation) getTag() int32 { return cmp.Or(o.Transaction, int32(o.Kind)) }

// GetIdentity returns the tuple that holds the replica identity of the affected row.
func (o *Operation) GetIdentity() entry.Tuple {
	if len(o.Old) > 0 {
		return o.Old
	}
	return o.New
}

// HasIdentity reports whether the table can receive UPDATE and DELETE, or has a Key.
func (t *Table) HasIdentity() bool { return t.Key != nil || t.Source.Identity != schema.IdentityNone }

// AcceptsMerge reports whether a MERGE of one row has the effect of the plain statement.
func (t *Table) AcceptsMerge() bool { return !t.refusesMerge }

// CanReplaceRow reports whether an UPDATE has the effect of a DELETE and an INSERT of the same key.
func (t *Table) CanReplaceRow() bool {
	return t.Key != nil && !t.IsSequential && !t.HasOtherUniqueIndex && len(t.unpublishedColumns) == 0 &&
		!slices.ContainsFunc(t.Columns, func(column Column) bool { return column.isIdentityAlways })
}

// newSchemaError reports that the table cannot receive the published rows.
func (t *Table) newSchemaError(format string, arguments ...any) *failure.Error {
	return failure.New(failure.CodeSubscriberSchema, format, arguments...).WithTable(t.Source.Name)
}

// GetMatchColumns returns the columns that find the row of an UPDATE or DELETE.
func (t *Table) GetMatchColumns() []int { return t.matchColumns }

// GetSQLName returns the table's name for TRUNCATE, DELETE and SELECT.
func (t *Table) GetSQLName() string { return t.name }

// IsHypertable reports whether TimescaleDB stores the rows of the subscriber's table in chunks.
func (t *Table) IsHypertable() bool { return t.definition.relation.IsHypertable }

// IsPartitioned refers to the subscriber's table.
func (t *Table) IsPartitioned() bool { return t.definition.relation.IsPartitioned }
