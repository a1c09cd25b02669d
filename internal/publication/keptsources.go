package publication

import (
	"errors"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// keptSource is a partition that the open entry drops or detaches, and whose rows the subscriber keeps. Its changes up
// to then take their earlier route, and precede the entry's SchemaChange message.
type keptSource struct {
	member
	hasRows     bool
	hasTruncate bool
	// needsOrder reports a change whose effect depends on its order among the rest of the entry.
	needsOrder bool
	isSent     bool
}

var actionsByKind = map[entry.MessageKind]schema.Action{
	entry.MessageInsert: schema.ActionInsert, entry.MessageUpdate: schema.ActionUpdate, entry.MessageDelete: schema.ActionDelete,
}

// GetAction returns the action of a row message, or 0 for any other kind.
func GetAction(kind entry.MessageKind) schema.Action { return actionsByKind[kind] }

// findKeptSources sets entryDetails.keptSources.
func (f *Filter) findKeptSources() error {
	if f.EntryReader == nil || !f.details.change.HasOrigins || f.getEntryKind() == entry.CommitPrepared {
		return nil
	}
	kept := map[pg.OID]*keptSource{}
	for oid, earlier := range f.details.replaced.bySource {
		if (f.KeepsPartitions || earlier.source.Actions&schema.ActionDelete == 0) && f.isRemoved(earlier) {
			kept[oid] = &keptSource{member: earlier}
		}
	}
	if len(kept) == 0 {
		return nil
	}
	f.details.keptSources = kept
	isTruncated, hasDetachedChanges := map[pg.OID]bool{}, map[pg.OID]bool{}
	err := f.visitEntry(func(message entry.Message, table *schema.Table) error {
		kind, source := message.GetKind(), f.findKeptSource(table)
		isTruncated[table.OID] = isTruncated[table.OID] || kind == entry.MessageTruncate
		if source == nil {
			hasDetachedChanges[table.OID] = kept[table.OID] != nil
			return nil
		}
		source.hasTruncate = source.hasTruncate || kind == entry.MessageTruncate && source.source.Actions&schema.ActionTruncate != 0
		source.hasRows = source.hasRows || source.source.Actions&actionsByKind[kind] != 0 && table.Origin == 0 || kind == entry.MessageFailure
		source.needsOrder = source.needsOrder || table.Origin != 0 || hasDetachedChanges[table.OID] && kind.IsRow() ||
			kind.IsRow() && table.ID != source.source.Table.ID && identifyColumns(table) != identifyColumns(source.source.Table)
		return nil
	})
	for oid, source := range kept {
		if source.hasTruncate && source.target.IsPartitioned {
			// A TRUNCATE of the root follows the entry's DDL, and removes all kept rows.
			source.hasTruncate = !isTruncated[source.target.Table.OID]
			source.needsOrder = source.needsOrder || !source.hasTruncate || source.target.findBound(oid) == nil
		}
	}
	if errors.Is(err, ErrMissingRows) {
		return nil // see processChangedTables
	}
	return err
}

// isRemoved reports whether the open entry's change drops a source or detaches it, at any level, from a table that stays in the slice.
func (d *changeDescriber) isRemoved(earlier member) bool {
	oid := earlier.source.Table.OID
	if earlier.target.IsPartitioned {
		root := d.slice.byOID[earlier.target.Table.OID]
		return root != nil && root.members[oid].Table == nil
	}
	_, isPublished := d.slice.findMember(oid)
	return !isPublished && slices.ContainsFunc(listAncestors(d.details.previousState, earlier.target.members[oid]), func(ancestor schema.Relation) bool {
		return ancestor.Parent != 0 && d.state.Relations.Get(ancestor.Table.OID).Parent != ancestor.Parent
	})
}

// findKeptSource returns nil unless a change under the descriptor table precedes the removal of a kept source.
func (f *Filter) findKeptSource(table *schema.Table) *keptSource {
	if table.Origin&schema.OriginDetached != 0 {
		return nil
	}
	return f.details.keptSources[table.OID]
}

// appendKeptChanges outputs the changes of the kept sources, unless their target awaits a copy.
func (f *Filter) appendKeptChanges(dst []byte) ([]byte, error) {
	err := f.findKeptSources()
	hasOutput := false
	for _, oid := range slices.Sorted(maps.Keys(f.details.keptSources)) {
		switch source := f.details.keptSources[oid]; {
		case !source.hasRows && !source.hasTruncate || f.isAwaitingCopy(source.target):
		case source.needsOrder:
			dst = f.failKeptSource(dst, source)
		default:
			source.isSent, hasOutput = true, true
		}
	}
	if err != nil || !hasOutput {
		return dst, err
	}
	defer f.discardRoutes()
	err = f.visitEntry(func(message entry.Message, table *schema.Table) (err error) {
		source := f.findKeptSource(table)
		if source == nil || !source.isSent {
			return nil
		}
		if dst, err = f.appendKeptChange(dst, message, table, source); err == nil {
			dst, err = f.EntryReader.FlushOutput(dst)
		}
		return err
	})
	return dst, err
}

func (f *Filter) appendKeptChange(dst []byte, message entry.Message, table *schema.Table, source *keptSource) ([]byte, error) {
	kind := message.GetKind()
	switch {
	case kind == entry.MessageFailure:
		return append(f.startEntry(dst), message...), nil
	case !kind.IsRow() && (kind != entry.MessageTruncate || source.source.Actions&schema.ActionTruncate == 0):
		return dst, nil
	case kind == entry.MessageTruncate && source.target.IsPartitioned:
		change := newTableChange(source.target, source.target)
		change.Removals = []schema.Removal{{Kind: schema.RemovalTruncated, Partition: source.source.Table.Name, Bound: source.target.findBound(table.OID)}}
		return entry.AppendSchemaChange(f.startEntry(dst), []schema.TableChange{change}), nil
	case f.routes[table.ID] == nil:
		f.addRoute(source.target.newRoute(source.source, table, false))
	}
	if kind.IsRow() {
		return f.processRow(dst, message)
	}
	r := f.routes[table.ID]
	return entry.AppendTruncate(f.defineOutput(dst, r), entry.Truncate{Tables: []schema.TableID{r.output.ID}}), nil
}

// failKeptSource names a table only if that is still in the slice, where it can be copied.
func (f *Filter) failKeptSource(dst []byte, source *keptSource) []byte {
	cause := failure.New(failure.CodeCopyRequired, "the last changes of partition %s, whose rows the subscriber keeps, cannot be delivered "+
		"with the transaction that removed it; `pgfanout dump` shows them, and a copy removes kept rows", source.source.Table.Name)
	if root := f.slice.byOID[source.target.Table.OID]; root != nil {
		cause.Table = root.Table.Name
	}
	return f.failChange(dst, &route{}, cause)
}

// ListTransientLosses takes the change that the filter has applied last. It returns a failure for each table that had rows in a
// partition which the transaction both added and removed, if the subscriber would keep those. The log has neither them nor
// their bound. A failure names the table's target, if it has one.
func (f *Filter) ListTransientLosses(change *schema.Change) (losses []*failure.Error) {
	for _, link := range change.TransientLinks {
		ancestor := f.state.Relations.Get(link.Ancestor)
		if _, isPublished := f.slice.findMember(link.Partition); isPublished || ancestor.Table == nil {
			continue
		}
		actions := collectTreeActions(f.state, f.slice.selected, ancestor)
		if actions&schema.ActionInsert == 0 || actions&schema.ActionDelete != 0 && !f.KeepsPartitions {
			continue
		}
		cause := failure.New(failure.CodeCopyRequired, "a transaction added a partition to %s, inserted rows into it and removed it; "+
			"the subscriber would keep those rows, which cannot be delivered", ancestor.Table.Name)
		if root := f.slice.byOID[resolveMembership(f.state, f.slice.selected, ancestor).target]; root != nil {
			cause.Table = root.Table.Name
		}
		losses = append(losses, cause)
	}
	return losses
}

// checkTransientLinks leaves a target that awaits its copy to that copy, and a verdict to its Prepare entry.
func (f *Filter) checkTransientLinks(dst []byte) []byte {
	for _, cause := range f.ListTransientLosses(f.details.change) {
		if !f.excluded[cause.Table] && f.getEntryKind() != entry.CommitPrepared {
			dst = f.failChange(dst, &route{}, cause)
		}
	}
	return dst
}

// markUnsentRows sets schema.Removal.HasUnsentRows.
func (d *changeDescriber) markUnsentRows(removals []schema.Removal) {
	for index, removal := range removals {
		if source := d.details.keptSources[removal.OID]; source != nil {
			removals[index].HasUnsentRows = source.hasRows && !source.isSent
		}
	}
}
