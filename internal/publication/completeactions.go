package publication

import "pgfanout/internal/format/schema"

// GetCompleteActions returns the actions that are published for every row that a copy would have.
func (t *Target) GetCompleteActions() schema.Action {
	actions := t.Actions
	for _, source := range t.Sources {
		actions &= source.Actions
	}
	for _, action := range rowActions {
		if !areFiltersEqual(t.actionFilters[action], t.CopyFilters) {
			actions &^= action
		}
	}
	return actions
}
