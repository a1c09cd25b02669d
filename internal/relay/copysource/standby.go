package copysource

import (
	"context"
	"errors"
	"fmt"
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
// on either server (standbytids.go) from its query of the standby, and reads them on the primary.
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
type standbySource struct {
	dsn   string
	start sync.Once
	ready chan struct{} // closed once the following fields are set

	snapshot   *copystandby.Snapshot // nil if err is not
	err        error
	endLSN     pg.LSN
	comparison *snapshotComparison // of the primary's snapshot with the log up to endLSN
}

// standbyTable is the state of a copiedTable on the standby.
type standbyTable struct {
	mutex        sync.Mutex
	changedTIDs  map[protocol.ScanID][]rowTID // sorted; nil until they are known
	failureCount int
	// obstacle tells why the ranges are read on the primary, or is nil.
	obstacle   error
	isReported bool
}

// waitForStandby returns once the standby's snapshot is open or has failed.
func (s *Snapshot) waitForStandby(ctx context.Context) error {
	source := s.standby
	source.start.Do(func() {
		go func() {
			defer close(source.ready)
			if source.err = s.openStandby(s.guardCtx); source.err == nil {
				s.planner.Logger.Info("the copy reads a standby", "host", source.snapshot.GetAddress(), "lsn", source.endLSN)
			}
		}()
	})
	select {
	case <-source.ready:
		return nil
	case <-time.After(standbyWaitTimeout):
		return errStandbyBehind
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Snapshot) openStandby(ctx context.Context) error {
	source := s.standby
	var confinements []publisher.Confinement
	for _, table := range s.tables {
		confinements = append(confinements, table.confinements...)
	}
	snapshot, err := copystandby.Open(ctx, copystandby.Options{DSN: source.dsn, Database: s.state.Database, ConnectPrimary: s.connections.connect, Confinements: confinements})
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

// close follows the end of Snapshot.guardCtx.
func (source *standbySource) close() {
	source.start.Do(func() {
		source.err = context.Canceled
		close(source.ready)
	})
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
	source := r.snapshot.standby
	blockCondition := scan.FormatBlockCondition(blocks.FirstBlock, blocks.EndBlock)
	changedTIDs, obstacle, err := r.prepareStandbyTable(ctx)
	if err != nil {
		return err
	}
	if obstacle != nil {
		result.Fallback = r.reportFallback(obstacle)
		return r.readRows(ctx, scan, blockCondition, r.output.Write)
	}
	tids := selectTIDs(changedTIDs[scan.id], blocks)
	err = source.snapshot.CopyScan(ctx, scan.Scan, scan.query+" AND "+blockCondition+" AND ctid <> ALL ("+formatTIDs(tids)+")", r.newWriter(ctx, r.output.Write))
	r.table.standby.mutex.Lock()
	err = r.table.standby.recordAttempt(ctx, err)
	r.table.standby.mutex.Unlock()
	if err != nil {
		return err
	}
	result.Standby = source.snapshot.GetAddress()
	// Both calls fail if the table was rewritten after the primary's snapshot, which gives the standby's other TIDs.
	if len(tids) == 0 {
		return publisher.CheckScan(ctx, r.conn, r.snapshot.name, scan.Scan)
	}
	return r.readRows(ctx, scan, "ctid = ANY ("+formatTIDs(tids)+")", r.output.Write)
}

// prepareStandbyTable returns standbyTable.changedTIDs, or the reason to read the primary.
func (r *rangeReader) prepareStandbyTable(ctx context.Context) (changedTIDs map[protocol.ScanID][]rowTID, obstacle, err error) {
	source, table := r.snapshot.standby, &r.table.standby
	if source.err != nil {
		return nil, source.err, nil
	}
	if obstacle = source.snapshot.GetError(); obstacle != nil {
		return nil, obstacle, nil
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.obstacle == nil && table.changedTIDs == nil {
		if table.changedTIDs, table.obstacle, err = r.findChangedTIDs(ctx); err != nil {
			return nil, nil, table.recordAttempt(ctx, err)
		}
	}
	return table.changedTIDs, table.obstacle, nil
}

// recordAttempt requires the mutex. It converts a failure to a refusal after which the applier repeats its request.
func (t *standbyTable) recordAttempt(ctx context.Context, err error) error {
	if err == nil {
		t.failureCount = 0
	}
	if err == nil || ctx.Err() != nil {
		return err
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
