package stream

import (
	"reflect"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// sliceHistory follows the slice through the commits that a held stream skips. A keyTracker sees only its last version.
type sliceHistory struct {
	publications []string
	tables       map[schema.TableName]*trackedTable
	state        *schema.State
	header       entry.Header // of the current entry
	// previous has the latest version of each of tables that has been in the slice, under any OID.
	previous map[schema.TableName]*publication.Table
	// filterChangeLSNs has the last entry that changes the row filter of a table.
	filterChangeLSNs map[schema.TableName]pg.LSN
	// isRecreated has the tables that were created in the slice under the name of an earlier one, whose rows a stream would have removed.
	isRecreated map[pg.OID]bool
}

func newSliceHistory(publications []string, tables map[schema.TableName]*trackedTable, state *schema.State) *sliceHistory {
	h := &sliceHistory{
		publications: publications, tables: tables, state: state,
		previous: map[schema.TableName]*publication.Table{}, filterChangeLSNs: map[schema.TableName]pg.LSN{}, isRecreated: map[pg.OID]bool{},
	}
	h.compareSlice(nil)
	return h
}

// observeMessage selects every message for newMessageFilter.
func (h *sliceHistory) observeMessage(message entry.Message) (bool, error) {
	switch message.GetKind() {
	case entry.MessageBegin:
		return true, entry.ParseBegin(message, &h.header)
	case entry.MessageSchema:
		change, err := entry.ParseSchema(message)
		if err != nil {
			return true, err
		}
		isRelevant := !reflect.DeepEqual(h.state.Publications, change.Publications) ||
			slices.ContainsFunc(change.Relations, func(relation schema.Relation) bool { return h.tables[relation.Table.Name] != nil })
		if h.state = h.state.Apply(change); isRelevant {
			h.compareSlice(change.Created)
		}
	default:
	}
	return true, nil
}

func (h *sliceHistory) compareSlice(createdOIDs []pg.OID) {
	isOld := func(oid pg.OID) bool { return !slices.Contains(createdOIDs, oid) }
	targets, _ := publication.ResolveSlice(h.state, h.publications) // a publication that is missing at this time has no tables
	for _, target := range targets {
		name := target.Table.Name
		if h.tables[name] == nil {
			continue
		}
		switch previous := h.previous[name]; {
		case previous == nil:
		case target.IsFullyPublished && !isOld(target.Table.OID) && !slices.ContainsFunc(target.GetSourceOIDs(), isOld):
			h.isRecreated[target.Table.OID] = true
		case !target.HasSameFilters(previous):
			h.filterChangeLSNs[name] = h.header.LSN
		}
		h.previous[name] = &target
	}
}

// hasAmbiguousReentry reports that a row may have left and entered the last row filter while another one was in force.
// A stream may have kept that row, and its keys in between are not in the last slice.
func (h *sliceHistory) hasAmbiguousReentry(table *trackedTable) bool {
	return table.hasReentry && table.firstExitLSN < h.filterChangeLSNs[table.target.Table.Name]
}
