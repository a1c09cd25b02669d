package monitor

import (
	"context"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
)

const (
	// minSampleUpdateCount is the least number of updates from which a table is judged.
	minSampleUpdateCount = 10_000
	// fillfactorRestoreDelay is the time for which pruning must have been possible before the fillfactors are restored.
	fillfactorRestoreDelay = time.Minute
)

// FillfactorAdjuster keeps the updates of hot rows HOT while a prepared transaction or a long query blocks pruning.
//
// Pages then fill with versions, and each update that leaves its page adds an index entry, whose unique check visits
// every version of the row. With a low fillfactor the row moves to a page that has room for many more versions. That
// can multiply the size of the live rows, so it is done only to a table whose updates have already doubled it
// (journal/decisions/hot-rows-without-pruning.md).
type FillfactorAdjuster struct {
	ID          store.ID
	logger      *slog.Logger
	samples     map[pg.OID]*updateSample
	restoreTime time.Time // zero once all fillfactors are restored
}

// updateSample is a table's statistics at the start of an interval with blocked pruning.
type updateSample struct {
	start         store.UpdateCounts
	isIneffective bool // most updates left their page despite the low fillfactor, as those of an indexed column do
}

// shouldBeLowered judges the interval that ends at current, if that has enough updates, and starts the next one.
func (s *updateSample) shouldBeLowered(current store.UpdateCounts) bool {
	updateCount := current.UpdateCount - s.start.UpdateCount
	movedCount := updateCount - (current.HOTUpdateCount - s.start.HOTUpdateCount)
	insertCount := current.InsertCount - s.start.InsertCount
	sampleSize := max(minSampleUpdateCount, current.RowCount)
	if current.IsLowered {
		sampleSize *= 4 // each row must first move once
	}
	isGrowing := insertCount >= max(minSampleUpdateCount, updateCount)/4 // each inserted row takes ten times its space
	if updateCount < 0 || updateCount >= sampleSize || isGrowing {
		s.start = current
	}
	switch {
	case s.isIneffective, isGrowing:
		return false
	case updateCount < sampleSize:
		return current.IsLowered
	case current.IsLowered:
		s.isIneffective = movedCount > updateCount/2
		return !s.isIneffective
	}
	// A succession of short prepared transactions also counts as blocked pruning, but leaves few versions.
	return current.DeadRowCount >= current.RowCount && movedCount > updateCount/20 && movedCount < updateCount-updateCount/50
}

func NewFillfactorAdjuster(id store.ID, logger *slog.Logger) *FillfactorAdjuster {
	return &FillfactorAdjuster{ID: id, logger: logger, samples: map[pg.OID]*updateSample{}, restoreTime: time.Now().Add(fillfactorRestoreDelay)}
}

// cancelRestoreDelay makes the next adjustTables without IsPruningBlocked restore all fillfactors.
func (a *FillfactorAdjuster) cancelRestoreDelay() {
	if !a.restoreTime.IsZero() {
		a.restoreTime = time.Now()
	}
}

func (a *FillfactorAdjuster) adjustTables(ctx context.Context, conn *pgx.Conn, isPruningBlocked bool, now time.Time) error {
	if !isPruningBlocked {
		clear(a.samples)
		if a.restoreTime.IsZero() || now.Before(a.restoreTime) {
			return nil
		}
		err := a.logStatements(a.ID.RestoreFillfactors(ctx, conn, 0))
		if err == nil {
			a.restoreTime = time.Time{}
		}
		return err
	}
	a.restoreTime = now.Add(fillfactorRestoreDelay)
	tables, err := a.ID.ListUpdateCounts(ctx, conn)
	for _, counts := range tables {
		if a.samples[counts.OID] == nil {
			a.samples[counts.OID] = &updateSample{start: counts}
		}
		switch shouldLower := a.samples[counts.OID].shouldBeLowered(counts); {
		case err != nil || shouldLower == counts.IsLowered:
		case shouldLower:
			err = a.logStatements(a.ID.LowerFillfactor(ctx, conn, counts.OID))
		default:
			err = a.logStatements(a.ID.RestoreFillfactors(ctx, conn, counts.OID))
		}
	}
	return err
}

func (a *FillfactorAdjuster) logStatements(statements []string, err error) error {
	for _, statement := range statements {
		a.logger.Info("changed a fillfactor, which is low only while hot rows cannot be pruned", "statement", statement)
	}
	return err
}
