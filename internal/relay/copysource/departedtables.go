package copysource

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// sliceRemovalChecker examines the omitted changes of the tables that left the slice while they awaited a copy. No snapshot replaces those.
type sliceRemovalChecker struct {
	*switchWriter
	selected    *selection
	filter      *publication.Filter // only follows the slice
	descriptors map[schema.TableID]*schema.Table
	isCopied    map[pg.OID]bool
}

// checkDepartedTables fails if such a table is incomplete, lacks its part of a deleted Prepare entry, or is a kept partition that lacks inserts.
func (w *switchWriter) checkDepartedTables(ctx context.Context, selected *selection, endLSN pg.LSN) error {
	if name := selected.incompleteTable; name != (schema.TableName{}) {
		return newSliceRemovalFailure(name).WithTable(name)
	}
	startLSN := w.Position
	if len(selected.excluded) > len(selected.targets) {
		startLSN = w.getOmissionLSN()
	} else if selected.excluded == nil || !w.IsPaused() { // a table that takes the name of another holds the stream
		return nil
	}
	state, err := w.ReadState(ctx, startLSN)
	if errors.Is(err, changelog.ErrBelowFloor) { // up to the position, only tables that had never been copied were omitted
		startLSN = w.Position
		state, err = w.ReadState(ctx, startLSN)
	}
	if err != nil {
		return err
	}
	checker := &sliceRemovalChecker{
		switchWriter: w, selected: selected, filter: publication.NewFilter(w.Publications, state, nil),
		descriptors: map[schema.TableID]*schema.Table{}, isCopied: map[pg.OID]bool{},
	}
	for _, target := range selected.targets {
		for _, oid := range append(target.GetSourceOIDs(), target.Table.OID) {
			checker.isCopied[oid] = true
		}
	}
	return w.readOmittedEntries(ctx, startLSN, endLSN, func(messages []byte) error { return entry.ForEachMessage(messages, checker.checkMessage) })
}

func (c *sliceRemovalChecker) checkMessage(message entry.Message) error {
	switch message.GetKind() {
	case entry.MessageTable:
		table, err := entry.ParseSharedTable(message)
		if err == nil {
			c.descriptors[table.ID] = table
		}
		return err
	case entry.MessageSchema:
		_, err := c.filter.ListTargetChanges(message)
		return err
	case entry.MessageChangedTables:
		oids, err := entry.ParseChangedTables(message)
		if slices.Contains(oids, 0) { // stands for any table
			targets, _ := publication.ResolveSlice(c.filter.GetState(), c.Publications)
			for _, target := range targets {
				oids = append(oids, target.GetSourceOIDs()...)
			}
		}
		for _, oid := range oids {
			if !c.hasCopiedTarget(oid) || c.isKeptPartition(oid) {
				err = cmp.Or(err, c.requireCopied(oid))
			}
		}
		return err
	case entry.MessageInsert:
		if table := c.descriptors[entry.AppendTableIDs(make([]schema.TableID, 0, 1), message)[0]]; table.Origin == 0 && !c.hasCopiedTarget(table.OID) && c.isKeptPartition(table.OID) {
			return c.requireCopied(table.OID) // sendKeptRows examines the partitions of a copied root
		}
	default:
	}
	return nil
}

func (c *sliceRemovalChecker) hasCopiedTarget(oid pg.OID) bool {
	target, _ := c.filter.FindSource(oid)
	return target != nil && c.isCopied[target.Table.OID]
}

// isKeptPartition reports whether a partition whose inserts are published is removed later, and the subscriber keeps its rows.
func (c *sliceRemovalChecker) isKeptPartition(oid pg.OID) bool {
	_, source := c.filter.FindSource(oid)
	return source.Actions&schema.ActionInsert != 0 && (c.KeepsPartitions || source.Actions&schema.ActionDelete == 0) &&
		c.filter.GetState().Relations.Get(oid).Parent != 0 && c.selected.state.Relations.Get(oid).Parent == 0
}

// requireCopied takes a source that has a change. The failure names a pending table, so that an operator's request for its copy ends it.
func (c *sliceRemovalChecker) requireCopied(oid pg.OID) error {
	target, source := c.filter.FindSource(oid)
	if target == nil || !c.selected.excluded[target.Table.Name] || c.isCopied[oid] {
		return nil
	}
	pending := c.PendingCopies[max(0, slices.IndexFunc(c.PendingCopies, func(pending entry.PendingCopy) bool { return pending.Table == target.Table.Name }))]
	if pending.IsRequested {
		return nil
	}
	return newSliceRemovalFailure(source.Table.Name).WithTable(pending.Table)
}

func newSliceRemovalFailure(name schema.TableName) *failure.Error {
	return failure.New(failure.CodeCopyRequired, "%s left the publication while it awaited a copy, so the subscriber lacks its last changes; "+
		"a resync continues without them", name)
}
