package publication

// restorePreparedActions gives the route of a Prepare entry that is sent again the actions with which it was sent before.
// Any other change of a target's rules requires a copy, and so does one that makes it fully published.
func (f *Filter) restorePreparedActions(r *route) (*route, error) {
	if f.ReadDeliveredState == nil || r.target == nil || r.target.IsFullyPublished || f.isAwaitingCopy(r.target) {
		return r, nil
	}
	if f.details.change != nil && f.isAlteredByEntry(r.input.OID) {
		return r, nil // see checkVerdict
	}
	delivered, err := f.ReadDeliveredState(f.getHeader().LSN)
	if err != nil {
		return nil, err
	}
	f.details.isUsed, f.details.hasOwnRoutes = true, true
	state := *f.state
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
