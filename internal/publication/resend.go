package publication

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// DeliveryHistory describes how a subscriber has received the Prepare entries that are sent again.
type DeliveryHistory interface {
	// ReadDeliveredState returns a state with the publications under which it has last received an entry's rows of a target.
	ReadDeliveredState(prepareLSN pg.LSN, target pg.OID) (*schema.State, error)
	// ReadDepartureState returns the last state in which it has received a target that has left the slice since an entry, or nil.
	ReadDepartureState(prepareLSN pg.LSN, target pg.OID) (*schema.State, error)
}

// SetDeliveryHistory takes nil unless the input is Prepare entries that precede the filter's state.
func (f *Filter) SetDeliveryHistory(history DeliveryHistory) {
	f.deliveryHistory, f.departureSlices = history, map[*schema.State]*slice{}
}

// restorePreparedRoute gives a Prepare entry that is sent again the target and the actions with which it was sent before.
// Any other change of a target's rules requires a copy, and so does one that makes it fully published.
func (f *Filter) restorePreparedRoute(r *route) (*route, error) {
	switch {
	case f.deliveryHistory == nil, f.details.change != nil && f.isAlteredByEntry(r.input.OID): // see checkVerdict
		return r, nil
	case r.target == nil && !r.passesRows():
		return f.restoreDepartedTarget(r)
	case r.target == nil || f.isAwaitingCopy(r.target):
		return r, nil
	}
	return f.restorePreparedActions(r, *f.state)
}

// restoreDepartedTarget takes a route without a target.
func (f *Filter) restoreDepartedTarget(r *route) (*route, error) {
	relation, exists := f.state.Relations.Find(r.input.OID)
	if !exists {
		return r, nil
	}
	for _, ancestor := range listAncestors(f.state, relation) {
		state, err := f.deliveryHistory.ReadDepartureState(f.getHeader().LSN, ancestor.Table.OID)
		if err != nil {
			return nil, err
		} else if state == nil {
			continue
		}
		f.details.isUsed, f.details.hasOwnRoutes = true, true
		if f.departureSlices[state] == nil {
			f.departureSlices[state] = newLazySlice(state, f.publications)
		}
		if member, isPublished := f.departureSlices[state].findMember(r.input.OID); isPublished && member.target.Table.OID == ancestor.Table.OID {
			return f.restorePreparedActions(member.target.newRoute(member.source, r.input, false), *state)
		}
	}
	return r, nil
}

// restorePreparedActions takes the state from which r was derived.
func (f *Filter) restorePreparedActions(r *route, state schema.State) (*route, error) {
	if r.target.IsFullyPublished {
		return r, nil
	}
	delivered, err := f.deliveryHistory.ReadDeliveredState(f.getHeader().LSN, r.target.Table.OID)
	if err != nil {
		return nil, err
	}
	f.details.isUsed, f.details.hasOwnRoutes = true, true
	state.Publications = delivered.Publications
	rules := resolveRules(&state, f.publications, r.input.OID)
	if rules == nil || rules.Table.ID != r.target.Table.ID || !areFiltersEqual(rules.CopyFilters, r.target.CopyFilters) {
		return r, nil
	}
	target, source := *r.target, r.source
	target.actionFilters, source.Actions = rules.actionFilters, rules.Actions
	restored := target.newRoute(source, r.input, f.details.change == nil)
	restored.target = r.target // processTruncate groups routes by this pointer
	if f.details.replaced != nil {
		restored.widenBound(f.details.replaced.byOID[r.target.Table.OID])
	}
	return restored, nil
}
