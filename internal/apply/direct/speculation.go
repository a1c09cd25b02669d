package direct

import (
	"context"
	"encoding/binary"
	"hash/maphash"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// Speculator writes the first rows of a large transaction while that is open on the publisher, so that the
// commits after it wait only for the rest (journal/decisions/large-transactions.md).
//
//  1. It writes the rows of the relay's preview in a subscriber transaction of its own, each after the commits
//     that precede the row in WAL. The publisher's row locks keep later commits from changing the same rows.
//  2. If any backend waits for that transaction nevertheless, or anything fails, it is rolled back, and the
//     entry is applied like any other.
//  3. The entry takes over the transaction at its position in commit order. It omits its first rows if they
//     equal those that were written. Otherwise, or if it has more than rows without subscriber code, it restarts the session.
//
// Only step 3 commits, so a wrong preview costs time and nothing else.
type Speculator struct {
	Connector     *connection.Connector
	Relay         *status.RelayClient
	StatusTracker *status.Tracker
	Logger        *slog.Logger
	EndSession    func(cause error)

	// current belongs to the goroutine that removes it.
	current atomic.Pointer[speculation]
}

// speculation is one subscriber transaction of a speculator.
type speculation struct {
	xid         pg.XID
	ctx         context.Context // ends with its connections
	disconnect  context.CancelCauseFunc
	stopWriting context.CancelFunc
	stopped     chan struct{} // closed when the fields below are final

	activity connection.Activity
	writer   *target.Writer // nil unless the transaction is open and idle
	tables   map[schema.TableID]*target.Table
	written  rowDigest
	omitted  rowDigest // by the entry
}

// rowDigest identifies a sequence of operations.
type rowDigest struct {
	count int64
	hash  maphash.Hash
}

// modelID is equal for the models that write a row in the same way.
type modelID struct {
	source      schema.TableID
	oid         pg.OID
	fingerprint int64
}

func getModelID(table *target.Table) modelID {
	return modelID{table.Source.ID, table.OID, table.GetFingerprint()}
}

func (d *rowDigest) addOperation(model modelID, operation *target.Operation) {
	d.count++
	header := make([]byte, 0, 48)
	for _, field := range [...]uint64{
		uint64(model.source), uint64(model.oid), uint64(model.fingerprint), uint64(operation.Kind), uint64(len(operation.Old)), uint64(len(operation.New)),
	} {
		header = binary.LittleEndian.AppendUint64(header, field)
	}
	_, _ = d.hash.Write(header) // never fails
	_, _ = d.hash.Write(operation.Old)
	_, _ = d.hash.Write(operation.New)
}

// FollowPreviews runs until the session ends. It tries each transaction once, and one at a time.
func (s *Speculator) FollowPreviews() {
	var triedXIDs []pg.XID
	for {
		select {
		case <-s.Connector.Ctx.Done():
			return
		case xids := <-s.Relay.PreviewXIDs:
			triedXIDs = slices.DeleteFunc(triedXIDs, func(xid pg.XID) bool { return !slices.Contains(xids, xid) })
			if index := slices.IndexFunc(xids, func(xid pg.XID) bool { return !slices.Contains(triedXIDs, xid) }); index >= 0 {
				triedXIDs = append(triedXIDs, xids[index])
				s.Logger.Debug("stopped writing a transaction ahead of its commit", "xid", xids[index], "reason", s.runSpeculation(xids[index]))
			}
		}
	}
}

// takeSpeculation returns the open transaction that has the first rows of an entry, or nil.
func (s *Speculator) takeSpeculation(next order.Entry) *speculation {
	taken := s.current.Load()
	if taken == nil || taken.xid != next.Header.XID || !s.current.CompareAndSwap(taken, nil) {
		return nil
	}
	taken.stopWriting()
	select {
	case <-taken.stopped:
	case <-time.After(connection.StallTimeout):
		s.EndSession(errSpeculationSilent) // the next session terminates the backend, which holds row locks
		<-taken.stopped
	}
	if taken.writer == nil || next.Header.Kind != entry.Commit || next.IsRowByRow || !next.HasTransaction {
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
	s.Logger.Info("continuing a transaction that was written ahead of its commit", "lsn", next.Header.LSN, "row_count", taken.written.count)
	taken.omitted.hash.SetSeed(taken.written.hash.Seed())
	return taken
}

var (
	errSpeculationSilent   = order.NewRestart("the connection that has written rows ahead of their commit does not answer")
	errWrongSpeculation    = order.NewRestart("the rows that were written ahead of a commit differ from those of its entry")
	errSpeculationUnusable = order.NewRestart("a transaction that started ahead of its position cannot run DDL, TRUNCATE, triggers or defaults")
)

// runsSubscriberCode reports whether an operation can observe the start time or the XID of its transaction, which
// must then follow those of all earlier commits.
func runsSubscriberCode(table *target.Table, operation *target.Operation) bool {
	return table.IsolatedKinds&operation.Kind != 0
}

// isPending reports whether the entry has yet to match rows that were written. s may be nil.
func (s *speculation) isPending() bool { return s != nil && s.omitted.count < s.written.count }

// omitOperation matches the entry's next operation. It requires isPending.
func (s *speculation) omitOperation(model modelID, operation *target.Operation) error {
	if s.omitted.addOperation(model, operation); !s.isPending() && s.omitted.hash.Sum64() != s.written.hash.Sum64() {
		return errWrongSpeculation
	}
	return nil
}
