package publication

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

var errMissingLeaf = failure.New(failure.CodeCopyRequired, "it has left the publication, and a prepared transaction has rows of a partition "+
	"that is not attached to it on the subscriber; a resync continues without them")

// SliceRemoval describes a target that has left the slice. The transactions that were prepared before keep their rows of it.
type SliceRemoval struct {
	// State is the last one with the target, and is in force at LSN.
	State *schema.State
	LSN   pg.LSN
	// Name is that of the subscriber's table. The applier finds one that an earlier message of a Copy entry has renamed.
	Name schema.TableName
	// StoredLSN is as in protocol.TablePosition. StoredState is in force there, and is nil if that is unknown or follows the position of a held stream.
	StoredLSN   pg.LSN
	StoredState *schema.State
	// HasLaterRows reports that the output for a held stream can have rows of the target after its slice removal.
	HasLaterRows bool
	// These fields are as in protocol.TablePosition.
	IsParent, HasLayout           bool
	RetiredLeaves, AttachedTables []pg.OID

	canceled canceledCopy
}

// recordHeldSliceRemovals takes the result of listDepartedTables. A transaction that alters the slice follows its own change.
func (f *Filter) recordHeldSliceRemovals(sliceRemovals []schema.TableChange) {
	if f.takePrepareLSN == nil {
		return
	}
	clear(f.departedTargets)
	if !MayAffectOtherTables(f.details.previousState, f.details.change, f.publications) {
		return
	}
	header := f.getHeader()
	f.stableLSN, f.resentLSN = header.EndLSN, 0
	addSliceRemoval := func(table *schema.Table) {
		if canceled := f.canceledByOID[table.OID]; !canceled.isAbsent {
			f.heldSliceRemovals[table.OID] = SliceRemoval{State: f.details.previousState, LSN: header.LSN, Name: table.Name, StoredLSN: canceled.storedLSN, canceled: canceled}
		}
	}
	for _, sliceRemoval := range sliceRemovals {
		if sliceRemoval.EndsRowDelivery() {
			addSliceRemoval(sliceRemoval.Before.Table)
		}
	}
	for oid, root := range f.details.replaced.byOID {
		if parent := f.slice.parents[oid]; parent != nil && !parent.isPublished {
			addSliceRemoval(root.Table)
		}
	}
}

// GetHeldSliceRemovals returns the slice removals in the entries that a held stream skips, without the tables that have returned,
// and those whose changes an operator has given up.
func (f *Filter) GetHeldSliceRemovals() map[pg.OID]SliceRemoval {
	sliceRemovals := maps.Clone(f.heldSliceRemovals)
	maps.DeleteFunc(sliceRemovals, func(oid pg.OID, sliceRemoval SliceRemoval) bool {
		return f.isInCopySlice(oid) || f.isRequested[sliceRemoval.Name]
	})
	return sliceRemovals
}

// restoreDepartedTarget takes a route without a target.
func (f *Filter) restoreDepartedTarget(r *route) (*route, error) {
	relation, exists := f.state.Relations.Find(r.input.OID)
	if !exists {
		return r, nil
	}
	for _, ancestor := range listAncestors(f.state, relation) {
		target, sliceRemoval, err := f.findDepartedTarget(ancestor.Table.OID)
		if err != nil {
			return nil, err
		}
		source, isSource := target.findSource(r.input.OID)
		isCopied := isSource && f.takePrepareLSN != nil && f.isInCopySlice(r.input.OID)
		switch {
		case !isSource, isCopied && !f.needsLeafChanges(target, r.input.OID):
		case sliceRemoval.IsParent && !slices.Contains(sliceRemoval.RetiredLeaves, r.input.OID):
			if _, isPublished := f.slice.findMember(r.input.OID); !isPublished && !f.isRequested[sliceRemoval.Name] {
				r = target.newRoute(source, r.input, false)
				r.rejectChanges(r.wrapError(errMissingLeaf))
				return r, nil
			}
		case f.takePrepareLSN == nil || !f.isAwaitingCopy(target):
			return f.restorePreparedActions(target.newRoute(source, r.input, false), *target.state)
		default:
			canceled := sliceRemoval.canceled
			if canceled.target != nil {
				canceled.target = intersectTargets(canceled.target, target)
			}
			if restored := f.newCanceledRoute(member{target: target, source: source}, r.input, canceled); restored != nil {
				return restored, nil
			}
		}
	}
	return f.omitUnpublishedTable(r)
}

// findDepartedTarget returns nil unless a target has left the slice since the PREPARE of the open entry.
func (f *Filter) findDepartedTarget(oid pg.OID) (target *Target, sliceRemoval SliceRemoval, err error) {
	if sliceRemoval = f.heldSliceRemovals[oid]; sliceRemoval.LSN > f.resentLSN {
		sliceRemoval.HasLaterRows = true
		f.heldSliceRemovals[oid] = sliceRemoval
	} else if sliceRemoval, err = f.deliveryHistory.ReadSliceRemoval(f.resentLSN, oid); err != nil || sliceRemoval.State == nil {
		return nil, sliceRemoval, err
	}
	f.details.isUsed, f.details.hasOwnRoutes = true, true
	target, isBuilt := f.departedTargets[oid]
	if !isBuilt {
		if target, err = f.buildDepartedTarget(oid, sliceRemoval); err == nil {
			f.departedTargets[oid] = target
		}
	}
	return target, sliceRemoval, err
}

// findSource accepts a nil target.
func (t *Target) findSource(oid pg.OID) (Source, bool) {
	if t == nil {
		return Source{}, false
	}
	index := slices.IndexFunc(t.Sources, func(source Source) bool { return source.Table.OID == oid })
	if index < 0 {
		return Source{}, false
	}
	return t.Sources[index], true
}

// buildDepartedTarget returns a target with the name and the types that the subscriber's table has, or nil for a parent.
// The subscriber alters a type only while a published column uses it.
func (f *Filter) buildDepartedTarget(oid pg.OID, sliceRemoval SliceRemoval) (*Target, error) {
	target := newLazySlice(sliceRemoval.State, f.publications).findTarget(oid)
	if target == nil {
		return nil, nil
	}
	// newRoute builds a descriptor from relation unless its input is Table itself.
	target.state, target.Table, target.relation = sliceRemoval.State, new(*target.Table), new(*target.relation)
	target.relation.Name = sliceRemoval.Name
	if sliceRemoval.StoredState != nil {
		if stored := resolveRules(sliceRemoval.StoredState, f.publications, oid); stored != nil && stored.Table.OID == oid {
			target = intersectTargets(stored, target)
		}
	}
	present := cmp.Or(f.details.committedState, f.state)
	if len(listAlteredTypes(target.Table, present.Relations.Get(oid).Table)) == 0 {
		return target, nil
	}
	endLSN := pg.LSN(math.MaxUint64)
	if f.takePrepareLSN != nil {
		endLSN = f.getHeader().LSN
	}
	target.Table.Columns = slices.Clone(target.Table.Columns)
	err := f.deliveryHistory.VisitTableVersions(oid, sliceRemoval.LSN, endLSN, func(state *schema.State) { f.followSharedTypes(target.Table, state) })
	if !f.followSharedTypes(target.Table, present) {
		target.columnListErr = failure.New(failure.CodeCopyRequired, "it has left the publication, and its types have since changed only in part on the subscriber, "+
			"so the rows of a prepared transaction do not fit it; a resync continues without them")
	}
	return target, err
}

// followSharedTypes gives each column of a departed table its type in state, if the slice of state uses all altered parts of that.
// The result is false if it uses only some parts of one.
func (f *Filter) followSharedTypes(table *schema.Table, state *schema.State) (isKnown bool) {
	later := state.Relations.Get(table.OID).Table
	if later == nil {
		return true
	}
	isUsed := map[pg.OID]bool{}
	targets, _ := ResolveSlice(state, f.publications) // a missing publication has no tables
	for _, target := range targets {
		for _, used := range target.Table.ListTypes() {
			isUsed[used.OID] = true
		}
	}
	isKnown = true
	for index, column := range table.Columns {
		unusedOIDs := listAlteredTypes(&schema.Table{Columns: []schema.Column{column}}, later)
		alteredCount := len(unusedOIDs)
		maps.DeleteFunc(unusedOIDs, func(oid pg.OID, _ bool) bool { return isUsed[oid] })
		if alteredCount > 0 && len(unusedOIDs) == 0 {
			table.Columns[index].Type = later.Columns[later.FindColumnByNumber(column.Number)].Type
		} else if len(unusedOIDs) < alteredCount {
			isKnown = false
		}
	}
	return isKnown
}

// listAlteredTypes returns the types of a table that have renamed labels or other fields in its later version.
func listAlteredTypes(earlier, later *schema.Table) map[pg.OID]bool {
	oids := map[pg.OID]bool{}
	earlier.HasChangedType(later, func(before, after *schema.Type) bool {
		if len(before.ListRenamedLabels(after)) > 0 || hasReplacedField(before, after) || hasOtherFields(before, after) {
			oids[before.OID] = true
		}
		return false
	})
	return oids
}
