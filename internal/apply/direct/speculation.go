package direct

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/isolation"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
)

const (
	// maxSpeculationCount limits the memory and the connections of the transactions that are written at the same time.
	maxSpeculationCount = 8
	// workersPerSpeculation keeps their connections, up to three for each, below those of the session's workers.
	workersPerSpeculation = 4
)

// Speculator writes the first rows of large transactions while those are open on the publisher, so that the
// commits after them wait only for the rest (journal/decisions/large-transactions.md).
//
//  1. It writes the rows of each of the relay's previews in a subscriber transaction of its own, each after the commits
//     that precede the row in WAL. The publisher's row locks keep later commits from changing the same rows.
//  2. If any backend waits for that transaction nevertheless, or anything fails, it is rolled back, and the
//     entry is applied like any other.
//  3. The Commit or Prepare entry takes over the transaction at its position in commit order. Its first rows must equal those that
//     were written, and the relay omits the blocks for which it can prove that. An entry that has other rows, or more than
//     rows without subscriber code, restarts the session.
//
// Only step 3 commits or prepares, so a wrong preview costs time and nothing else.
type Speculator struct {
	Connector      *connection.Connector
	Relay          *status.RelayClient
	StatusTracker  *status.Tracker
	Logger         *slog.Logger
	EndSession     func(cause error)
	MaxWorkerCount int

	// open maps a pg.XID to its *speculation, which belongs to the goroutine that removes it.
	open sync.Map
}

// speculation is one subscriber transaction of a Speculator.
type speculation struct {
	request     protocol.PreviewRequest
	ctx         context.Context // ends with its connections
	disconnect  context.CancelCauseFunc
	stopWriting context.CancelFunc
	stopped     chan struct{} // closed when the fields below are final

	activity connection.Activity
	writer   *target.Writer // nil unless the transaction is open and idle
	rows     writtenRows
	comparer *columnComparer
}

// FollowPreviews runs until the session ends. It tries each transaction once.
func (s *Speculator) FollowPreviews() {
	var running errgroup.Group
	running.SetLimit(min(maxSpeculationCount, max(1, s.MaxWorkerCount/workersPerSpeculation)))
	defer func() { _ = running.Wait() }()
	var triedXIDs []pg.XID
	for {
		select {
		case <-s.Connector.Ctx.Done():
			return
		case xids := <-s.Relay.PreviewXIDs:
			triedXIDs = slices.DeleteFunc(triedXIDs, func(xid pg.XID) bool { return !slices.Contains(xids, xid) })
			for _, xid := range xids {
				if !slices.Contains(triedXIDs, xid) && running.TryGo(func() error {
					defer isolation.ContainPanic(s.Connector.Ctx)
					s.Logger.Debug("stopped writing a transaction ahead of its commit", "xid", xid, "reason", s.runSpeculation(xid))
					return nil
				}) {
					triedXIDs = append(triedXIDs, xid)
				}
			}
		}
	}
}

// takeSpeculation returns the open transaction that has the first rows of an entry, or nil. If needsAllRows, the relay sends those rows again.
func (s *Speculator) takeSpeculation(next order.Entry, needsAllRows bool) *speculation {
	value, exists := s.open.LoadAndDelete(next.Header.XID)
	if !exists {
		return nil
	}
	taken := value.(*speculation)
	taken.stopWriting()
	select {
	case <-taken.stopped:
	case <-time.After(connection.StallTimeout):
		s.EndSession(errSpeculationSilent) // the next session terminates the backend, which holds row locks
		<-taken.stopped
	}
	if kind := next.Header.Kind; taken.writer == nil || kind != entry.Commit && kind != entry.Prepare || next.IsRowByRow || !next.HasTransaction || !s.reportBlocks(taken, needsAllRows) {
		taken.disconnect(nil)
		return nil
	}
	for pid := range taken.activity.WriterPIDs.Range {
		s.Connector.Activity.WriterPIDs.Store(pid, true)
		s.Connector.Activity.BackendPIDs.Store(pid, true)
		context.AfterFunc(taken.ctx, func() {
			s.Connector.Activity.WriterPIDs.Delete(pid)
			s.Connector.Activity.BackendPIDs.Delete(pid)
		})
	}
	return taken
}

// reportBlocks returns whether the transaction remains usable. After a failure the stream has all rows, but equal rows do not
// justify an omitted column: a rollback to a savepoint lets another commit change that column after its comparison.
func (s *Speculator) reportBlocks(taken *speculation, needsAllRows bool) bool {
	blocks := protocol.WrittenBlocks{PreviewRequest: taken.request}
	if !needsAllRows {
		blocks = taken.rows.describeBlocks(taken.request)
	}
	ctx, cancel := context.WithTimeout(taken.ctx, status.ReportTimeout)
	defer cancel()
	return s.Relay.GetClient().ReportWrittenBlocks(ctx, blocks) == nil || taken.comparer.writer == nil
}

var (
	errSpeculationSilent   = order.NewRestart("the connection that has written rows ahead of their commit does not answer")
	errSpeculationUnusable = order.NewRestart("a transaction that started ahead of its position cannot run DDL, TRUNCATE, triggers or defaults")
)

// runsSubscriberCode reports whether an operation can observe the start time or the XID of its transaction, which
// must then follow those of all earlier commits.
func runsSubscriberCode(table *target.Table, operation *target.Operation) bool {
	return table.IsolatedKinds&operation.Kind != 0
}

// isPending reports whether the entry has yet to match rows that were written. s may be nil.
func (s *speculation) isPending() bool { return s != nil && s.rows.isPending() }

// matchBlock handles a PreviewBlock message of the entry. s may be nil.
func (s *speculation) matchBlock(message entry.Message) error {
	index, err := entry.ParsePreviewBlock(message)
	if err != nil || s == nil {
		return cmp.Or(err, errWrongSpeculation)
	}
	return s.rows.matchBlock(index)
}
