package schema

import (
	"cmp"
	"slices"

	"pgfanout/internal/base/pg"
)

// Action is a set of the operations that a publication publishes.
type Action uint8

// The publishable operations.
const (
	ActionInsert Action = 1 << iota
	ActionUpdate
	ActionDelete
	ActionTruncate
	AllActions = ActionInsert | ActionUpdate | ActionDelete | ActionTruncate
)

// Publication is a row of pg_publication with its members.
type Publication struct {
	Name               string
	IsAllTables        bool
	Actions            Action
	IsViaRoot          bool
	HasStoredGenerated bool             // pubgencols = 's'
	Namespaces         []pg.OID         // sorted
	Tables             []PublishedTable // sorted by OID
	ExceptedTables     []pg.OID         // of FOR ALL TABLES EXCEPT; sorted
}

// PublishedTable is a row of pg_publication_rel.
type PublishedTable struct {
	OID     pg.OID
	Filter  string  // prqual as a node tree; empty if there is none
	Columns []int16 // prattrs; nil if there is no column list
}

// Relation is a table that a publication can contain: permanent, ordinary or partitioned, created
// by a user, and outside the pgfanout schema.
type Relation struct {
	Table         *Table
	Namespace     pg.OID
	Parent        pg.OID // the partitioned table of which this is a partition, or 0
	IsPartitioned bool
	IsNonHeap     bool        // has another table access method than heap or IsCompressed, so WAL may lack its changes
	IsCompressed  bool        // a chunk of TimescaleDB that has, or may have, rows in a compression table
	Definition    *Definition // nil if it comes from a version 1 change log or checkpoint
	// IsDetachPending holds between the two transactions of DETACH CONCURRENTLY. Only the second one clears Parent.
	IsDetachPending bool
	// IsHidden is set only in a view, for DetachStageHidden.
	IsHidden bool
}

// GetVisibleParent returns the partitioned table whose queries include the relation's rows, or 0.
func (r Relation) GetVisibleParent() pg.OID {
	if r.IsHidden {
		return 0
	}
	return r.Parent
}

// DetachStage is the way in which a view presents a partition with IsDetachPending.
type DetachStage uint8

// The stages of a pending detach.
const (
	DetachStageAttached DetachStage = iota
	DetachStageHidden               // the ancestors lack its rows, but their publications still contain it
	DetachStageDetached
)

// Database holds the properties of the publisher's database that never change.
type Database struct {
	MajorVersion   int
	Encoding       string // server_encoding, such as UTF8
	LocaleProvider uint8  // datlocprovider: 'c' (libc), 'i' (ICU) or 'b' (builtin)
	Collate        string // datcollate
	CharacterType  string // datctype
	Locale         string // the locale of the ICU or builtin provider
}

// Change is the effect of one committed transaction on a State, or a whole State.
type Change struct {
	IsComplete   bool          // replaces the State; in an entry, by one that a major upgrade has only renumbered
	Database     Database      // only if IsComplete
	Publications []Publication // all publications, sorted by name
	Relations    []Relation    // added or modified, sorted by OID
	Dropped      []pg.OID
	// Created lists the added relations whose rows are all in the entry that carries this change.
	Created []pg.OID
	// Rewritten lists the relations whose values may have changed without row changes.
	Rewritten []pg.OID
	// TableRewrites holds the last table rewrite of each relation, unless its values changed in another way afterwards.
	TableRewrites []TableRewrite
	// Withdrawn lists the members of Dropped that still exist, such as those that became unlogged.
	Withdrawn []pg.OID
	// Reattached lists the members of Relations that were detached and attached again. In between, their rows
	// and columns were independent of their parent's.
	Reattached []pg.OID
	// Conversions and Relogged tell why values of Rewritten may have changed. A change before version 3 lacks them.
	Conversions []Conversion
	Relogged    []pg.OID // by SET LOGGED, so WAL lacks their preceding row changes
	// MayLackConversions reports that a release up to 0.4.0 has decoded a part of a transaction with Rewritten. Those
	// releases miss the conversions of a publisher with attribute versions.
	MayLackConversions bool
	// HasOrigins reports that the descriptors of the transaction's rows have their Origin, and that Discarded is
	// complete. Releases up to 0.3.0 did not set it.
	HasOrigins bool
	// Discarded lists the members of Rewritten of which the decoder has discarded row changes.
	Discarded []pg.OID
	// TransientLinks lists the ancestors that a table has gained and lost again, if rows were inserted into it in between.
	TransientLinks []PartitionLink
}

// PartitionLink identifies a partition, and one of its ancestors.
type PartitionLink struct{ Partition, Ancestor pg.OID }

// Conversion identifies a column that ALTER COLUMN TYPE may have named, with a new type or with the same.
type Conversion struct {
	Table  pg.OID
	Column int16
}

// TableRewrite identifies a table rewrite that logged all rows of the table as inserts.
type TableRewrite struct {
	Table    pg.OID
	FileNode pg.OID
	IsEmpty  bool
}

// State is the committed schema at one position in commit order.
type State struct {
	Database     Database
	Publications []Publication
	Relations    RelationMap

	// These are set in a result of DetachPending.
	logged   *State
	getStage func(*State, Relation) DetachStage
}

// DetachPending returns a view of the state in which the partitions with IsDetachPending are in the stage that getStage
// selects. The states that are derived from a view are views too.
func (s *State) DetachPending(getStage func(*State, Relation) DetachStage) *State {
	view := *s.GetLogged()
	view.logged, view.getStage = s.GetLogged(), getStage
	var detached []Relation
	for _, oid := range view.Relations.ListPendingDetaches() {
		relation := view.Relations.Get(oid)
		switch getStage(view.logged, relation) {
		case DetachStageAttached:
			continue
		case DetachStageHidden:
			relation.IsHidden = true
		case DetachStageDetached:
			if relation.Parent = 0; relation.Definition != nil {
				relation.Definition = new(*relation.Definition)
				relation.Definition.PartitionBound = ""
			}
		}
		detached = append(detached, relation)
	}
	view.Relations = view.Relations.applyChange(nil, detached)
	return &view
}

// GetLogged returns the state of which the receiver, which may be nil, is a view, or else the receiver.
func (s *State) GetLogged() *State {
	if s == nil || s.logged == nil {
		return s
	}
	return s.logged
}

// ExtendView returns later, a successor of GetLogged, under the view of the receiver, which may be nil.
func (s *State) ExtendView(later *State) *State {
	if s == nil || s.logged == nil {
		return later
	}
	return later.DetachPending(s.getStage)
}

// Apply returns the state after change. The receiver is unmodified, and may be nil if the change
// is complete.
func (s *State) Apply(change *Change) *State {
	next := &State{Database: change.Database, Publications: change.Publications}
	if s != nil && !change.IsComplete {
		next.Database = s.Database
		next.Relations = s.GetLogged().Relations
	}
	next.Relations = next.Relations.applyChange(change.Dropped, change.Relations)
	return s.ExtendView(next)
}

// ToChange returns the complete change that produces the state.
func (s *State) ToChange() *Change {
	change := &Change{IsComplete: true, Database: s.Database, Publications: s.Publications}
	for _, relation := range s.Relations.All() {
		change.Relations = append(change.Relations, relation)
	}
	slices.SortFunc(change.Relations, func(a, b Relation) int { return cmp.Compare(a.Table.OID, b.Table.OID) })
	return change
}
