package stream

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
)

// copyPlan is everything that a Copy entry needs, apart from its rows.
type copyPlan struct {
	header  entry.Header
	start   entry.CopyStart
	targets []publication.Target
	names   []schema.TableName
	queries []string
}

// copyTables copies all tables if the session has no position, and otherwise the excluded ones.
func (s *session) copyTables(ctx context.Context) error {
	var releaseLSN pg.LSN
	defer func() { s.Relay.ReleaseHorizon(releaseLSN) }()
	taken, err := s.takeSnapshot(ctx)
	if err != nil {
		return s.classifyStartError(err)
	}
	defer sqlconn.Close(taken.conn)

	if s.Position == 0 {
		err = s.classifyStartError(s.startAt(ctx, taken.end.LSN, nil))
	} else {
		err = s.cursor.readUntil(ctx, taken.end.LSN, s.output)
	}
	if err != nil {
		return err
	}
	plan, err := s.planCopy(ctx, taken)
	if err != nil {
		return s.classifyStartError(err)
	}
	s.Logger.Info("copy started", "tables", s.formatNames(plan.names), "lsn", taken.end.LSN, "estimated_row_count", plan.start.EstimatedRowCount)
	if err := s.sendCopyEntry(ctx, taken, plan); err != nil {
		return fmt.Errorf("copy at %s: %w", taken.end.LSN, err)
	}
	s.Logger.Info("copy sent", "lsn", taken.end.LSN, "owed_prepare_count", len(plan.start.OwedPrepares))
	s.Position, releaseLSN = taken.end.LSN, taken.end.LSN
	s.filter.SetExcluded(nil)
	return readPrepares(ctx, s.Log, plan.start.OwedPrepares, s.output)
}

// planCopy requires the session's cursor to be at the snapshot's end.
func (s *session) planCopy(ctx context.Context, taken *snapshot) (*copyPlan, error) {
	targets, err := s.resolveTargets(s.filter.GetState())
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(targets, taken.locked, hasSameTables) {
		return nil, errors.New("the published tables changed while the snapshot was taken")
	}
	plan := &copyPlan{targets: targets, header: entry.Header{
		Kind: entry.Copy, Timeline: taken.end.Timeline, LSN: taken.end.LSN, EndLSN: taken.end.LSN, Time: pg.NewTimestamp(time.Now()),
	}}
	plan.header.Anchor, err = s.Log.FindAnchor(ctx, taken.end)
	if err != nil {
		return nil, err
	}
	for _, target := range targets {
		query, err := target.BuildQuery(ctx, taken.conn)
		if err != nil {
			return nil, err
		}
		rowCount, err := publisher.EstimateRowCount(ctx, taken.conn, query)
		if err != nil {
			return nil, fmt.Errorf("plan the copy of table %s: %w", target.Table.Name, err)
		}
		plan.names, plan.queries = append(plan.names, target.Table.Name), append(plan.queries, query)
		plan.start.Tables = append(plan.start.Tables, target.Table.ID)
		plan.start.EstimatedRowCount += rowCount
	}
	return plan, s.findUnresolvedPrepares(ctx, taken, plan)
}

// newSourceFilter returns a filter that passes every change to the sources of targets. A transaction
// is owed even if the present row filters reject its changes, because the subscriber may have prepared
// it under earlier ones.
func newSourceFilter(state *schema.State, targets []publication.Target) *publication.Filter {
	var names []schema.TableName
	for _, target := range targets {
		for _, source := range target.Sources {
			names = append(names, source.Table.Name)
		}
	}
	everything := schema.Publication{Name: "everything", IsAllTables: true, Actions: schema.AllActions}
	unfiltered := &schema.State{Database: state.Database, Relations: state.Relations, Publications: []schema.Publication{everything}}
	return publication.NewFixedFilter([]string{everything.Name}, unfiltered, names)
}

// findUnresolvedPrepares stores the plan's PrepareLSN and OwedPrepares.
func (s *session) findUnresolvedPrepares(ctx context.Context, taken *snapshot, plan *copyPlan) error {
	isOwed := map[pg.LSN]bool{} // has a key for each unresolved Prepare entry
	markOwed := newSelector(func(header *entry.Header) bool {
		if _, isUnresolved := isOwed[header.LSN]; isUnresolved {
			isOwed[header.LSN] = true
		}
		return false
	}, func([]byte) error { return nil })
	trackPrepares := newSelector(func(header *entry.Header) bool {
		switch header.Kind {
		case entry.Prepare:
			isOwed[header.LSN] = false
			return s.IsTwoPhase
		case entry.CommitPrepared, entry.RollbackPrepared:
			delete(isOwed, header.PrepareLSN)
		default:
		}
		return false
	}, newFilterStage(newSourceFilter(s.filter.GetState(), plan.targets), markOwed))
	if err := readRange(ctx, s.Log, taken.horizon, taken.end.LSN, trackPrepares); err != nil {
		return err
	}
	for index, lsn := range slices.Sorted(maps.Keys(isOwed)) {
		if index == 0 {
			plan.header.PrepareLSN = lsn
		}
		if isOwed[lsn] {
			plan.start.OwedPrepares = append(plan.start.OwedPrepares, lsn)
		}
	}
	return nil
}

func (s *session) sendCopyEntry(ctx context.Context, taken *snapshot, plan *copyPlan) error {
	start := entry.AppendBegin(nil, &plan.header)
	for _, target := range plan.targets {
		start = entry.AppendTable(start, target.Table)
	}
	if err := s.Send(entry.AppendCopyStart(start, plan.start)); err != nil {
		return err
	}
	output := &outputBuffer{next: s.Send}
	for index, target := range plan.targets {
		if err := publisher.CopyRows(ctx, taken.conn, plan.queries[index], &rowWriter{table: target.Table, next: output.write}); err != nil {
			return fmt.Errorf("table %s: %w", target.Table.Name, err)
		}
	}
	sqlconn.Close(taken.conn) // releases the locks

	filter := publication.NewFixedFilter(s.Publications, s.filter.GetState(), plan.names)
	selectMissing := newSelector(func(header *entry.Header) bool {
		return header.Kind != entry.Heartbeat && !taken.xids.HasEnded(header.XID)
	}, newResolver(ctx, s.Log, newFilterStage(filter, newUnwrapper(output.write))))
	if err := readRange(ctx, s.Log, taken.horizon, taken.end.LSN, selectMissing); err != nil {
		return err
	}
	if err := output.write(entry.AppendEnd(nil)); err != nil {
		return err
	}
	return output.flush()
}
