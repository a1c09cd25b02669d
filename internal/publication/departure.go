package publication

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// Departure describes a target that has left the slice. The transactions that were prepared before keep their rows of it.
type Departure struct {
	// State is the last one with the target, and is in force at LSN.
	State *schema.State
	LSN   pg.LSN
	// Name is the present name of the subscriber's table.
	Name schema.TableName

	canceled canceledCopy
}

// recordHeldDepartures takes the result of listDepartedTables. A transaction that alters the slice follows its own change.
func (f *Filter) recordHeldDepartures(departures []schema.TableChange) {
	if f.takePrepareLSN == nil {
		return
	}
	clear(f.departedTargets)
	for _, relation := range f.details.change.Relations {
		if table := relation.Table; !slices.Contains(f.heldNames[table.Name], table.OID) {
			f.heldNames[table.Name] = append(f.heldNames[table.Name], table.OID)
		}
	}
	if !MayAffectOtherTables(f.details.previousState, f.details.change, f.publications) {
		return
	}
	header := f.getHeader()
	f.stableLSN, f.resentLSN = header.EndLSN, 0
	for _, departure := range departures {
		if canceled := f.canceledByOID[departure.GetTableOID()]; departure.StillExists && !canceled.isAbsent {
			f.heldDepartures[departure.GetTableOID()] = Departure{State: f.details.previousState, LSN: header.LSN, Name: departure.Before.Table.Name, canceled: canceled}
			delete(f.heldNames, departure.Before.Table.Name)
		}
	}
}

// restoreDepartedTarget takes a route without a target.
func (f *Filter) restoreDepartedTarget(r *route) (_ *route, err error) {
	relation, exists := f.state.Relations.Find(r.input.OID)
	if !exists {
		return r, nil
	}
	for _, ancestor := range listAncestors(f.state, relation) {
		oid := ancestor.Table.OID
		departure := f.heldDepartures[oid]
		if departure.LSN <= f.resentLSN {
			if departure, err = f.deliveryHistory.ReadDeparture(f.resentLSN, oid); err != nil {
				return nil, err
			} else if departure.State == nil {
				continue
			}
		}
		f.details.isUsed, f.details.hasOwnRoutes = true, true
		target, isBuilt := f.departedTargets[oid]
		if !isBuilt {
			target = f.buildDepartedTarget(oid, departure)
			f.departedTargets[oid] = target
		}
		if target == nil {
			continue
		}
		switch index := slices.IndexFunc(target.Sources, func(source Source) bool { return source.Table.OID == r.input.OID }); {
		case index < 0:
		case f.takePrepareLSN == nil || !f.isAwaitingCopy(target):
			return f.restorePreparedActions(target.newRoute(target.Sources[index], r.input, false), *target.state)
		default:
			canceled := departure.canceled
			if canceled.target != nil {
				canceled.target = intersectTargets(canceled.target, target)
			}
			if restored := f.newCanceledRoute(member{target: target, source: target.Sources[index]}, r.input, canceled); restored != nil {
				return restored, nil
			}
		}
	}
	return f.omitUnpublishedTable(r)
}

// buildDepartedTarget returns a target with the name and the types that the subscriber's table has, or nil if those are unknown.
// The subscriber renames a retired table if another one needs its name, and alters a type only while a published column uses it.
func (f *Filter) buildDepartedTarget(oid pg.OID, departure Departure) *Table {
	state := departure.State
	if slices.ContainsFunc(f.heldNames[departure.Name], func(other pg.OID) bool { return other != oid }) || resolveRules(state, f.publications, oid) == nil {
		return nil
	}
	present := *f.state
	if f.details.committedState != nil {
		present = *f.details.committedState
	}
	if alteredOIDs := listAlteredTypes(resolveRules(state, f.publications, oid).Table, present.Relations.Get(oid).Table); len(alteredOIDs) > 0 {
		targets, _ := ResolveSlice(&present, f.publications) // a missing publication has no tables
		for _, target := range slices.DeleteFunc(targets, func(target Table) bool { return f.isAwaitingCopy(&target) }) {
			for _, used := range target.Table.ListTypes() {
				delete(alteredOIDs, used.OID)
			}
		}
		if len(alteredOIDs) > 0 {
			return nil
		}
		present.Publications, state = state.Publications, &present
	}
	target := newLazySlice(state, f.publications).findTarget(oid)
	if target != nil {
		// newRoute builds a descriptor from relation unless its input is Table itself.
		target.state, target.Table, target.relation = state, new(*target.Table), new(*target.relation)
		target.relation.Name = departure.Name
	}
	return target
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
