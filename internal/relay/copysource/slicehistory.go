package copysource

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
	targets      map[pg.OID]*targetVersions
	state        *schema.State
	header       entry.Header // of the current entry
	// firstNames has the tables that were created, in the slice or outside it.
	firstNames      map[pg.OID]schema.TableName
	comparisonCount int
}

// targetVersions is what a sliceHistory knows of one tracked table.
type targetVersions struct {
	*trackedTable
	// latest is the last version that has been in the slice, or nil. comparisonCount is that of the sliceHistory at that time.
	latest          *publication.Target
	comparisonCount int
	isSource        map[pg.OID]bool // of latest
	filterChangeLSN pg.LSN          // of the last entry that changes the row filter
}

func newSliceHistory(publications []string, tables map[schema.TableName]*trackedTable, state *schema.State) *sliceHistory {
	h := &sliceHistory{publications: publications, targets: map[pg.OID]*targetVersions{}, state: state, firstNames: map[pg.OID]schema.TableName{}}
	for _, table := range tables {
		h.targets[table.target.Table.OID] = &targetVersions{trackedTable: table}
	}
	h.compareSlice(nil)
	return h
}

// observeMessage selects every message for NewMessageFilter.
func (h *sliceHistory) observeMessage(message entry.Message) (bool, error) {
	switch message.GetKind() {
	case entry.MessageBegin:
		return true, entry.ParseBegin(message, &h.header)
	case entry.MessageSchema:
		change, err := entry.ParseSchema(message)
		if err != nil {
			return true, err
		}
		h.applyChange(change)
	default:
	}
	return true, nil
}

func (h *sliceHistory) applyChange(change *schema.Change) {
	earlier := h.state
	h.state = earlier.Apply(change)
	mayBeTracked := func(oid pg.OID) bool { return h.targets[oid] != nil || earlier.Relations.Get(oid).Parent != 0 }
	isRelevant := !reflect.DeepEqual(earlier.Publications, change.Publications) || slices.ContainsFunc(change.Dropped, mayBeTracked)
	for _, relation := range change.Relations {
		isRelevant = isRelevant || relation.Parent != 0 || mayBeTracked(relation.Table.OID)
		if slices.Contains(change.Created, relation.Table.OID) {
			h.firstNames[relation.Table.OID] = relation.Table.Name
		}
	}
	if isRelevant {
		h.compareSlice(change.Created)
	}
}

func (h *sliceHistory) compareSlice(createdOIDs []pg.OID) {
	targets, _ := publication.ResolveSlice(h.state, h.publications) // a publication that is missing at this time has no tables
	for _, target := range targets {
		versions := h.targets[target.Table.OID]
		if versions == nil {
			continue
		}
		if versions.latest != nil {
			h.compareVersion(versions, &target)
		}
		isSource := map[pg.OID]bool{}
		for _, oid := range target.GetSourceOIDs() {
			// The log need not have the rows of a table that is attached, even again, and they may reuse the keys of the removed partition.
			isAttached := !versions.isSource[oid] && !slices.Contains(createdOIDs, oid)
			versions.isUnknown = versions.isUnknown || isAttached && versions.followsUnboundedRemoval(h.header.LSN)
			isSource[oid] = true
		}
		versions.latest, versions.isSource = &target, isSource
		versions.comparisonCount = h.comparisonCount + 1
	}
	h.comparisonCount++
}

// compareVersion disregards a removed partition whose rows the applier deletes for a SchemaChange message.
func (h *sliceHistory) compareVersion(versions *targetVersions, target *publication.Target) {
	if !target.HasSameFilters(versions.latest) {
		versions.filterChangeLSN = h.header.LSN
	}
	wasOutsideSlice := versions.comparisonCount != h.comparisonCount
	if slices.ContainsFunc(target.DescribeRemovals(versions.latest).Removals, func(removal schema.Removal) bool { return removal.Bound == nil || wasOutsideSlice }) {
		versions.addUnboundedRemoval(h.header.LSN)
	}
}

// isRecreated reports whether entry.KeyRecreated applies to the last version of a target.
func (h *sliceHistory) isRecreated(target *publication.Target) bool {
	return target.IsFullyPublished && h.firstNames[target.Table.OID] == target.Table.Name &&
		!slices.ContainsFunc(target.GetSourceOIDs(), func(oid pg.OID) bool { return h.firstNames[oid] == schema.TableName{} })
}

// hasAmbiguousReentry reports that a row may have left and entered the last row filter while another one was in force.
// A stream may have kept that row, and its keys in between are not in the last slice.
func (h *sliceHistory) hasAmbiguousReentry(table *trackedTable) bool {
	return table.hasReentry && table.firstExitLSN < h.targets[table.target.Table.OID].filterChangeLSN
}
