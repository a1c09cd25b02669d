package copysource

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/stream"
)

// A rewind moves a subscriber's position back to the last one that its history shares with the publisher's, and pauses the stream. The Copy entry
// corrects each table that an erased commit has changed by an entry.RewindMethod. The other tables, and the reverted ones, receive the
// skipped entries as in any paused copy.
//
// A stored row can differ from the snapshot only if an erased commit or a later commit of the publisher has its key. A keyed copy
// therefore has no ranges, and is a refresh of those keys. Its staging table also has each row that the Copy entry changes.

// These limit the text in one entry.ErasedRows. Without a key, each message costs a scan of the subscriber's table.
const (
	maxErasedKeySize = 128 << 10
	maxErasedRowSize = 8 << 20
	valueOverhead    = 24 // the memory of an entry.TextValue
)

// PlanRewind describes the erased entries from sender.Position to the position of request, apart from the result's Generation and Position. It fails if they alter the slice.
func PlanRewind(ctx context.Context, sender stream.Sender, request *protocol.RewindRequest, resources *CopyResources) (plan protocol.RewindPlan, err error) {
	p, anchor := newCopyPlanner(&sender), request.Position.GetAnchor()
	if plan.UnresolvedLSNs, err = p.inspectErasedEntries(ctx, anchor); err != nil {
		return plan, err
	}
	finder, err := p.findErasedRows(ctx, anchor, resources.temporaryDirectory, func(schema.TableName) bool { return true })
	if err != nil {
		return plan, err
	}
	defer finder.close()
	hasSkip := request.SkipLSN >= slices.Min(append(slices.Clone(plan.UnresolvedLSNs), p.Position))
	for _, table := range finder.tables {
		switch {
		case request.CopyLSN > p.Position && !table.target.IsFullyPublished:
			table.requireWholeCopy("an erased copy may have delivered its unpublished changes")
		case hasSkip && table.isChanged && table.isKeyless:
			table.requireWholeCopy("it has no key, and the subscriber may have skipped an erased transaction")
		}
	}
	rowCounts := map[*erasedTable]int64{}
	err = finder.visitRows(func(table *erasedTable, _ []entry.TextValue, _ bool) error {
		rowCounts[table]++
		return nil
	})
	plan.TransactionCount = finder.commitCount
	for _, table := range finder.tables {
		if table.isChanged {
			plan.Tables = append(plan.Tables, protocol.ErasedTable{
				TableName: protocol.NewTableName(table.target.Table.Name), Method: table.method, RowCount: rowCounts[table], WholeReason: p.decodeText(table.wholeReason),
			})
		}
	}
	return plan, err
}

// inspectErasedEntries returns protocol.RewindPlan.UnresolvedLSNs, or an error if a commit changes the definition of the slice.
func (p *copyPlanner) inspectErasedEntries(ctx context.Context, anchor pg.Anchor) (unresolvedLSNs []pg.LSN, err error) {
	erased, err := p.openErasedPlanner(ctx, anchor)
	if err != nil {
		return nil, err
	}
	defer erased.Log.Close()
	state, err := erased.ReadState(ctx, p.Position)
	if err != nil {
		return nil, err
	}
	var header entry.Header
	newRefusal := func() error {
		return fmt.Errorf("the erased transaction at LSN %s changed the schema or the publications of the slice", header.LSN)
	}
	// The first filter finds the changes of rows and columns, and the second those that only the subscriber's DDL follows.
	targets, definitions := publication.NewFilter(p.Publications, state, nil), publication.NewFilter(p.Publications, state, nil)
	refuseOutput := stream.NewUnwrapper(func([]byte) error { return newRefusal() })
	erased.ConnectFilter(ctx, definitions, refuseOutput)
	processDefinitions := stream.NewFilterHandler(definitions, refuseOutput)
	observeMessage := func(message entry.Message) error {
		switch message.GetKind() {
		case entry.MessageBegin:
			if err := entry.ParseBegin(message, &header); err != nil {
				return err
			}
		case entry.MessageSchema:
			if changes, err := targets.ListTargetChanges(message); err != nil || len(changes) > 0 {
				return cmp.Or(err, newRefusal())
			}
		case entry.MessageEnd, entry.MessageTable:
		default:
			return nil
		}
		return processDefinitions(message)
	}
	collectVerdicts := stream.NewSelector(func(header *entry.Header) bool {
		if header.IsVerdict() && header.PrepareLSN < p.Position {
			unresolvedLSNs = append(unresolvedLSNs, header.PrepareLSN)
		}
		return true
	}, stream.NewResolver(ctx, erased.GetLogSource(), func(messages []byte) error { return entry.ForEachMessage(messages, observeMessage) }))
	err = stream.ReadRange(ctx, erased.GetLogSource(), p.Position, anchor.LSN, collectVerdicts)
	return unresolvedLSNs, err
}

// listKeyedTables returns, by name, the erased anchors of the targets that may have a keyed copy at endLSN.
func (p *copyPlanner) listKeyedTables(ctx context.Context, targets []publication.Target, endLSN pg.LSN) (map[schema.TableName]pg.Anchor, error) {
	candidates := map[schema.TableName]pg.Anchor{}
	for _, table := range p.RewoundTables {
		if table.Method == entry.RewindKeys {
			candidates[table.Table] = table.Anchor
		}
	}
	if len(candidates) == 0 {
		return nil, nil
	}
	comparison, err := p.compareSnapshot(ctx, p.newPositionSnapshot(), endLSN)
	if err != nil {
		return nil, err
	}
	anchors := map[schema.TableName]pg.Anchor{}
	for index := range targets {
		name := targets[index].Table.Name
		if anchor, isCandidate := candidates[name]; isCandidate && comparison.isUnchanged(&targets[index], 0, endLSN, 0) {
			anchors[name] = anchor
		}
	}
	return anchors, nil
}

// readKeyedChanges passes to visit the changes whose keys a keyed copy must read, and sends the inserted keys.
func (r *rangeReader) readKeyedChanges(ctx context.Context, extractor *keyExtractor, visit func(entry.Message) error) error {
	s, name := r.snapshot, r.table.target.Table.Name
	err := s.planner.readErasedChanges(ctx, r.table.erasedAnchor, []schema.TableName{name}, func(message entry.Message) error {
		if kind := message.GetKind(); kind == entry.MessageBegin || kind == entry.MessageEnd {
			return nil
		}
		return visit(message)
	})
	if errors.Is(err, errErasedLogUnusable) {
		return protocol.NewError(protocol.CodeNotRefreshable, "%v", err)
	} else if err != nil {
		return err
	}
	var keys []string // of the current change
	var output []byte
	collectKeys := extractor.newKeyVisitor(func(key entry.Tuple) error {
		keys = append(keys, string(key))
		return nil
	})
	visitLaterChange := func(message entry.Message) error {
		keys = keys[:0]
		if err := cmp.Or(visit(message), collectKeys(message)); err != nil || message.GetKind() != entry.MessageInsert && (len(keys) < 2 || keys[0] == keys[1]) {
			return err
		}
		output = entry.FinishMessage(append(entry.StartRow(output[:0], entry.MessageDelete, protocol.InsertedKeyTableID), keys[len(keys)-1]...), 0)
		return r.output.Write(output)
	}
	err = s.planner.readMissingKeys(ctx, s.planner.newPositionSnapshot(), s.Plan.Snapshot.End.LSN, s.state, name,
		func(messages []byte) error { return entry.ForEachMessage(messages, visitLaterChange) })
	if errors.Is(err, publication.ErrMissingRows) || errors.Is(err, changelog.ErrBelowFloor) {
		return errNotRefreshable
	}
	return err
}

// visitRewoundTables calls visit for each anchor of those RewoundTables that the copy includes, or else of the others. finder is nil if
// the relay cannot read the erased commits.
func (w *switchWriter) visitRewoundTables(ctx context.Context, selected *selection, isCopied bool, visit func(names nameSet, finder *erasedRowFinder) error) error {
	namesByAnchor := map[pg.Anchor]nameSet{}
	for _, table := range w.RewoundTables {
		if selected.excluded[table.Table] != isCopied {
			continue
		}
		if namesByAnchor[table.Anchor] == nil {
			namesByAnchor[table.Anchor] = nameSet{}
		}
		namesByAnchor[table.Anchor][table.Table] = true
	}
	for anchor, names := range namesByAnchor {
		finder, err := w.findErasedRows(ctx, anchor, w.resources.temporaryDirectory, func(name schema.TableName) bool { return names[name] })
		if err == nil {
			err = visit(names, finder)
			finder.close()
		} else if errors.Is(err, errErasedLogUnusable) {
			err = visit(names, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// revertErasedRows performs entry.RewindRevert. It requires the copy of a table for which that is impossible.
func (w *switchWriter) revertErasedRows(ctx context.Context, selected *selection, next stream.MessageHandler) error {
	return w.visitRewoundTables(ctx, selected, false, func(names nameSet, finder *erasedRowFinder) error {
		templates := map[*erasedTable]entry.ErasedRows{}
		for name := range names {
			table := finder.findTable(name)
			if table == nil || table.method != entry.RewindRevert {
				return next(entry.AppendCopyRequired(nil, entry.CopyRequired{Table: name, Reason: "its erased changes cannot be reverted"}))
			}
			descriptor := table.target.Table
			templates[table] = entry.ErasedRows{Table: descriptor.ID, Action: entry.ErasedRevert, IsKeyless: table.isKeyless, ColumnNames: listPresentNames(table.columns, descriptor)}
			if err := next(entry.AppendTable(nil, descriptor)); err != nil {
				return err
			}
		}
		return finder.sendRows(templates, next)
	})
}

// sendErasedRows sends the ErasedRows of the selected targets. It returns the OIDs of those whose erased rows are unknown.
func (w *switchWriter) sendErasedRows(ctx context.Context, selected *selection, next stream.MessageHandler) (isUnknown map[pg.OID]bool, err error) {
	isUnknown = map[pg.OID]bool{}
	err = w.visitRewoundTables(ctx, selected, true, func(names nameSet, finder *erasedRowFinder) error {
		earlier, err := w.ReadState(ctx, w.Position)
		if err != nil {
			return err
		}
		templates := map[*erasedTable]entry.ErasedRows{}
		for _, target := range selected.targets {
			stored := earlier.Relations.Get(target.Table.OID).Table
			if stored == nil || !names[stored.Name] {
				continue
			}
			var columnNames []string
			table := finder.findTable(stored.Name)
			if table != nil && table.method != entry.RewindWhole && !table.isKeyless {
				columnNames = listPresentNames(table.columns, target.Table)
			}
			if isUnknown[target.Table.OID] = columnNames == nil; columnNames != nil {
				templates[table] = entry.ErasedRows{Table: target.Table.ID, ColumnNames: columnNames}
			}
		}
		if len(templates) == 0 {
			return nil
		}
		return finder.sendRows(templates, next)
	})
	return isUnknown, err
}

// sendRows sends the rows of the tables that have a template. It replaces the Action entry.ErasedKeep for the inserted ones.
func (f *erasedRowFinder) sendRows(templates map[*erasedTable]entry.ErasedRows, next stream.MessageHandler) error {
	type batch struct {
		entry.ErasedRows
		size int
	}
	batches := map[bool]*batch{false: {}, true: {}} // by isInserted
	flushBatch := func(b *batch) error {
		if len(b.Rows) == 0 {
			return nil
		}
		return next(entry.AppendErasedRows(nil, b.ErasedRows))
	}
	err := f.visitRows(func(table *erasedTable, values []entry.TextValue, isInserted bool) (err error) {
		template, isSent := templates[table]
		if !isSent {
			return nil
		}
		if isInserted {
			template.Action = max(template.Action, entry.ErasedDelete)
		}
		b := batches[isInserted]
		if b.Table != template.Table || b.size >= maxErasedRowSize || !b.IsKeyless && b.size >= maxErasedKeySize {
			err = flushBatch(b)
			*b = batch{ErasedRows: template}
		}
		b.Rows = append(b.Rows, values)
		for _, value := range values {
			b.size += len(value.Text) + valueOverhead
		}
		return err
	})
	if err != nil {
		return err
	}
	return cmp.Or(flushBatch(batches[false]), flushBatch(batches[true]))
}

// listPresentNames returns the names that columns have in a later version of their table, or nil unless all are still there with their types.
func listPresentNames(columns []schema.Column, later *schema.Table) (names []string) {
	for _, column := range columns {
		index := later.FindColumnByNumber(column.Number)
		if index < 0 || later.Columns[index].Type.OID != column.Type.OID {
			return nil
		}
		names = append(names, later.Columns[index].Name)
	}
	return names
}
