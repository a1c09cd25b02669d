package publication

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// DeliveryHistory describes how a subscriber has received the Prepare entries that are sent again.
type DeliveryHistory interface {
	// ReadDeliveredState returns a state with the publications under which it has last received an entry's rows of a target.
	ReadDeliveredState(prepareLSN pg.LSN, target pg.OID) (*schema.State, error)
	// ReadSliceRemoval returns the zero value unless a target has left the slice since an entry.
	ReadSliceRemoval(prepareLSN pg.LSN, target pg.OID) (SliceRemoval, error)
	// VisitTableVersions visits the states between two LSNs in which a table gets a new descriptor, but none after the filter's position.
	VisitTableVersions(table pg.OID, startLSN, endLSN pg.LSN, visit func(*schema.State)) error
}

// resendState is what a filter needs to deliver a prepared transaction by the rules of its PREPARE.
type resendState struct {
	deliveryHistory   DeliveryHistory
	takePrepareLSN    func(commitLSN pg.LSN) pg.LSN // see SetHeldDeliveryHistory
	resentLSN         pg.LSN                        // of the open entry's PREPARE, or 0 if the present rules apply
	heldSliceRemovals map[pg.OID]SliceRemoval
	departedTargets   map[pg.OID]*Target // the results of buildDepartedTarget
}

// SetDeliveryHistory takes nil unless the input is Prepare entries that precede the filter's state.
func (f *Filter) SetDeliveryHistory(history DeliveryHistory) {
	f.resendState = resendState{deliveryHistory: history, heldSliceRemovals: map[pg.OID]SliceRemoval{}, departedTargets: map[pg.OID]*Target{}}
}

// SetHeldDeliveryHistory is for the entries after position that a held stream skips. takePrepareLSN is called once for each Commit
// entry, and returns the LSN of the Prepare entry whose contents that has, or 0.
func (f *Filter) SetHeldDeliveryHistory(history DeliveryHistory, position pg.LSN, takePrepareLSN func(commitLSN pg.LSN) pg.LSN) {
	f.SetDeliveryHistory(history)
	f.stableLSN, f.takePrepareLSN = position, takePrepareLSN
}

// findResentLSN follows a Begin message.
func (f *Filter) findResentLSN() {
	if f.resentLSN = f.getHeader().LSN; f.takePrepareLSN == nil {
		return
	}
	if f.getEntryKind() != entry.Commit { // a heartbeat can have the LSN of the next commit
		f.resentLSN = 0
	} else if f.resentLSN = f.takePrepareLSN(f.resentLSN); f.resentLSN >= f.stableLSN {
		f.resentLSN = 0
	} else if f.resentLSN != 0 {
		f.discardRoutes()
	}
}

// restorePreparedRoute gives a Prepare entry that is sent again the target and the actions with which it was sent before.
// Any other change of a target's rules requires a copy, and so does one that makes it fully published.
func (f *Filter) restorePreparedRoute(r *route) (*route, error) {
	switch {
	case f.resentLSN == 0, f.details.change != nil && f.isAlteredByEntry(r.input.OID): // see checkVerdict
		return r, nil
	case r.target == nil:
		return f.restoreDepartedTarget(r)
	case f.isAwaitingCopy(r.target):
		return r, nil
	}
	restored, err := f.restorePreparedActions(r, *f.state)
	if err != nil {
		return nil, err
	}
	return f.addFormerRoots(restored)
}

// omitUnpublishedTable removes the failure for a missing publication from a route, if that existed at the PREPARE without the table.
func (f *Filter) omitUnpublishedTable(r *route) (*route, error) {
	if !f.LacksPublication() || resolveRules(f.state, f.publications, r.input.OID) != nil {
		return r, nil
	}
	f.details.isUsed, f.details.hasOwnRoutes = true, true
	delivered, err := f.deliveryHistory.ReadDeliveredState(f.resentLSN, r.input.OID)
	if err == nil && CheckPublications(delivered, f.publications) == nil && resolveRules(delivered, f.publications, r.input.OID) == nil {
		r = &route{id: r.id, input: r.input}
	}
	return r, err
}

// restorePreparedActions takes the state from which r was derived.
func (f *Filter) restorePreparedActions(r *route, state schema.State) (*route, error) {
	if r.target.IsFullyPublished {
		return r, nil
	}
	delivered, err := f.deliveryHistory.ReadDeliveredState(f.resentLSN, r.target.Table.OID)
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
	restored := target.newRoute(source, r.input, f.details.change == nil && f.takePrepareLSN == nil)
	restored.target = r.target // processTruncate groups routes by this pointer
	if f.details.replaced != nil {
		restored.widenBound(f.details.replaced.byOID[r.target.Table.OID])
	}
	return restored, nil
}
