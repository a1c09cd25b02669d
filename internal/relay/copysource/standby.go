package copysource

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/copystandby"
)

// With publisher.copy_dsn, a range has the same rows as on the primary, but most come from a later snapshot of a standby.
//
// That snapshot contains the primary's, and no commit above standbySource.endLSN. The two can therefore differ only in the rows whose keys
// the log has up to there, outside the primary's snapshot. A physical standby has the same TIDs, so a range omits the TIDs that those keys have
// on either server (standbytids.go) from its query of the standby, and reads them on the primary. Each session of the standby
// has a snapshot of its own, so the keys are looked up in each that reads the table.
//
// Since the rows are the same, any range can be read on the primary instead. That happens if the standby cannot deliver it.

const (
	// standbyWaitTimeout is the time after which a request that awaits the standby's snapshot is postponed, so that the applier reports the cause.
	standbyWaitTimeout = 2 * time.Second
	// maxStandbyFailureCount is the number of successive failures after which the ranges of a table are read on the primary.
	maxStandbyFailureCount = 3
)

var errStandbyBehind = protocol.NewError(protocol.CodeCopyPostponed,
	"the standby of copy_dsn has not replayed the copy's snapshot; after %s the copy reads the primary instead", copystandby.MaxLag)

// standbySource is the standby's side of a Snapshot. The first range opens it, so a snapshot that only refreshes rows does not.
// After copystandby.ErrSessionLost, the next range replaces it.
type standbySource struct {
	ready chan struct{} // closed once the following fields are set

	snapshot   *copystandby.Snapshot // nil if err is not
	err        error
	endLSN     pg.LSN
	comparison *snapshotComparison // of the primary's snapshot with the log up to endLSN
}

// standbyTable is the state of a copiedTable on the standby.
type standbyTable struct {
	mutex sync.Mutex
	// changedTIDs is sorted, and has the TIDs of source's changed keys on the primary and in searchedSessions. It is replaced, never modified.
	changedTIDs      map[protocol.ScanID][]rowTID
	source           *standbySource
	searchedSessions []*copystandby.Session
	failureCount     int
	// obstacle tells why the ranges are read on the primary, or is nil.
	obstacle   error
	isReported bool
}

// waitForStandby returns once the standby's snapshot is open or has failed.
func (s *Snapshot) waitForStandby(ctx context.Context) (*standbySource, error) {
	source := s.startStandby()
	select {
	case <-source.ready:
		return source, nil
	case <-time.After(standbyWaitTimeout):
		return nil, errStandbyBehind
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Snapshot) startStandby() *standbySource {
	s.standbyMutex.Lock()
	defer s.standbyMutex.Unlock()
	previous := s.standby
	if previous != nil && !previous.hasLostSession() {
		return previous
	}
	source := &standbySource{ready: make(chan struct{})}
	s.standby = source
	go func() {
		defer close(source.ready)
		previous.close()
		if source.err = s.openStandby(s.guardCtx, source); source.err == nil {
			s.planner.Logger.Info("the copy reads a standby", "host", source.snapshot.GetAddress(), "lsn", source.endLSN)
		}
	}()
	return source
}

func (source *standbySource) hasLostSession() bool {
	select {
	case <-source.ready:
		return source.snapshot != nil && errors.Is(source.snapshot.GetError(), copystandby.ErrSessionLost)
	default:
		return false
	}
}

// chooseSessionCount applies the primary's budget of connections to the standby, which has at least the same max_connections.
func (s *Snapshot) chooseSessionCount(ctx context.Context) int {
	var size int64
	for _, table := range s.Plan.Tables {
		for _, scan := range table.Scans {
			size += scan.Size
		}
	}
	count := s.estimateRangeCount(size)
	s.connections.growTo(ctx, count)
	return min(count, s.connections.addOpenCount(0))
}

func (s *Snapshot) openStandby(ctx context.Context, source *standbySource) error {
	var confinements []publisher.Confinement
	for _, table := range s.tables {
		confinements = append(confinements, table.confinements...)
	}
	snapshot, err := copystandby.Open(ctx, copystandby.Options{
		DSN: s.copyDSN, Database: s.state.Database, ConnectPrimary: s.connections.connect, Confinements: confinements, SessionCount: s.chooseSessionCount(ctx),
	})
	if err != nil {
		return err
	}
	if source.endLSN, err = s.readPrimaryEnd(ctx); err == nil {
		source.comparison, err = s.planner.compareSnapshot(ctx, &s.Plan.Snapshot, source.endLSN)
	}
	if err != nil {
		snapshot.Close()
		return err
	}
	source.snapshot = snapshot
	return nil
}

// readPrimaryEnd returns the end of the log once that holds all WAL that the primary has written.
func (s *Snapshot) readPrimaryEnd(ctx context.Context) (pg.LSN, error) {
	conn, err := s.connections.takeConnection(ctx)
	if err != nil {
		return 0, err
	}
	defer s.connections.returnConnection(conn)
	ctx, cancel := context.WithTimeout(ctx, copystandby.MaxLag)
	defer cancel()
	end, err := s.planner.waitForPublisher(ctx, conn)
	return end.LSN, err
}

// closeStandby follows the end of guardCtx, after which no source opens.
func (s *Snapshot) closeStandby() {
	s.standbyMutex.Lock()
	source := s.standby
	s.standby = nil
	s.standbyMutex.Unlock()
	source.close()
}

// close accepts nil.
func (source *standbySource) close() {
	if source == nil {
		return
	}
	if <-source.ready; source.snapshot != nil {
		source.snapshot.Close()
	}
}

// planStandbyReads follows planScans. It sets confinements, or the obstacle that keeps the table on the primary.
func (t *copiedTable) planStandbyReads(ctx context.Context, conn *pgx.Conn) error {
	for _, scan := range t.scans {
		if scan.IsIndivisible() {
			t.standby.obstacle = errors.New("the relay's role lacks SELECT on its columns ctid and tableoid")
			return nil
		}
		confinement, err := publisher.ChooseCopyConfinement(ctx, conn, scan.Table.OID)
		if err != nil {
			return err
		}
		if cause, _, err := confinement.FindReaderObstacle(ctx, conn, scan.Table.OID); err != nil {
			return err
		} else if cause != "" {
			t.standby.obstacle = errors.New(cause)
			return nil
		}
		t.confinements = append(t.confinements, confinement)
	}
	return nil
}

// sendBlocksFromStandby is sendBlocks with publisher.copy_dsn. It records the source of the rows in result.
func (r *rangeReader) sendBlocksFromStandby(ctx context.Context, scan tableScan, blocks protocol.BlockRange, result *protocol.RangeResult) error {
	blockCondition := scan.FormatBlockCondition(blocks.FirstBlock, blocks.EndBlock)
	var tids []rowTID
	obstacle := r.findStandbyObstacle()
	if obstacle == nil {
		err := r.standby.snapshot.UseSession(ctx, func(session *copystandby.Session) error {
			changedTIDs, cause, err := r.prepareStandbyTable(ctx, session)
			if obstacle = cause; obstacle != nil || err != nil {
				return err
			}
			tids = selectTIDs(changedTIDs[scan.id], blocks)
			return session.CopyScan(ctx, scan.Scan, scan.query+" AND "+blockCondition+" AND ctid <> ALL ("+formatTIDs(tids)+")", r.newWriter(ctx, r.output.Write))
		})
		if err = r.table.standby.recordAttempt(ctx, err); err != nil {
			return err
		}
	}
	if obstacle != nil {
		result.Fallback = r.reportFallback(obstacle)
		return r.readRows(ctx, scan, blockCondition, r.output.Write)
	}
	result.Standby = r.standby.snapshot.GetAddress()
	// Both calls fail if the table was rewritten after the primary's snapshot, which gives the standby's other TIDs.
	if len(tids) == 0 {
		return publisher.CheckScan(ctx, r.conn, r.snapshot.name, scan.Scan)
	}
	return r.readRows(ctx, scan, "ctid = ANY ("+formatTIDs(tids)+")", r.output.Write)
}

// findStandbyObstacle returns a known reason to read the primary, or nil.
func (r *rangeReader) findStandbyObstacle() error {
	if r.standby.err != nil {
		return r.standby.err
	}
	if err := r.standby.snapshot.GetError(); err != nil && !errors.Is(err, copystandby.ErrSessionLost) {
		return err
	}
	table := &r.table.standby
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.obstacle
}

// prepareStandbyTable returns standbyTable.changedTIDs for session, or the reason to read the primary.
func (r *rangeReader) prepareStandbyTable(ctx context.Context, session *copystandby.Session) (changedTIDs map[protocol.ScanID][]rowTID, obstacle, err error) {
	table := &r.table.standby
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.source != r.standby {
		table.source, table.changedTIDs, table.searchedSessions = r.standby, nil, nil
	}
	if table.obstacle == nil && !slices.Contains(table.searchedSessions, session) {
		if changedTIDs, table.obstacle, err = r.findChangedTIDs(ctx, session, table.changedTIDs); err != nil {
			return nil, nil, err
		}
		table.changedTIDs, table.searchedSessions = changedTIDs, append(table.searchedSessions, session)
	}
	return table.changedTIDs, table.obstacle, nil
}

// recordAttempt converts a failure to a refusal after which the applier repeats its request.
func (t *standbyTable) recordAttempt(ctx context.Context, err error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err == nil {
		t.failureCount = 0
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	if errors.Is(err, copystandby.ErrSessionLost) { // by another range, which counts the failure
		return &standbyError{err}
	}
	if t.failureCount++; t.failureCount >= maxStandbyFailureCount && t.obstacle == nil {
		t.obstacle = err
	}
	return &standbyError{err}
}

// standbyError hides the code of its cause, which need not apply to the primary.
type standbyError struct{ cause error }

func (e *standbyError) Error() string { return e.cause.Error() }

// reportFallback returns protocol.RangeResult.Fallback.
func (r *rangeReader) reportFallback(obstacle error) string {
	p, table := r.snapshot.planner, &r.table.standby
	text := p.decodeText(fmt.Sprintf("table %s: %v", r.table.target.Table.Name, obstacle))
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if !table.isReported {
		table.isReported = true
		p.Logger.Warn("the copy reads the primary instead of copy_dsn", "cause", text)
	}
	return text
}
