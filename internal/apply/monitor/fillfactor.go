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
	// growthSampleSize is the number of inserts and updates from which a growing table is judged.
	growthSampleSize = 200_000
	// minGrowthFillfactor is the share of inserts, in percent, from which a table grows.
	minGrowthFillfactor = 20
	// fillfactorRestoreDelay is the time for which pruning must have been possible before the fillfactors are restored.
	fillfactorRestoreDelay = time.Minute
)

// FillfactorAdjuster keeps the updates of hot rows HOT while a prepared transaction or a long query blocks pruning.
//
// Pages then fill with versions, and each update that leaves its page adds an index entry, whose unique check visits
// every version of the row. With a low fillfactor the row moves to a page that has room for many more versions. That
// can multiply the size of the live rows, so it is done only to a table whose updates have already doubled it
// (journal/decisions/hot-rows-without-pruning.md).
//
// Beside many prepared transactions, such an update is expensive for any row. A growing table whose new rows are updated
// then gets the share of its inserts as its fillfactor. That takes little space, because each update needs a new version anyway.
type FillfactorAdjuster struct {
	ID          store.ID
	logger      *slog.Logger
	samples     map[pg.OID]*updateSample
	restoreTime time.Time // zero once all fillfactors are restored
}

// updateSample is a table's statistics at the start of an interval with blocked pruning.
type updateSample struct {
	// growthStart is that of chooseGrowthFillfactor, whose intervals are longer.
	start, growthStart store.UpdateCounts
	isIneffective      bool // most updates left their page despite the low fillfactor, as those of an indexed column do
}

// chooseFillfactor returns the table's next UpdateCounts.LoweredFillfactor.
func (s *updateSample) chooseFillfactor(current store.UpdateCounts, hasManyPrepared bool) int {
	if current.LoweredFillfactor > store.LowFillfactor {
		s.start = current
	} else if s.shouldBeLowered(current) {
		return store.LowFillfactor
	} else if current.LoweredFillfactor != 0 {
		s.growthStart = current
		return 0
	}
	return s.chooseGrowthFillfactor(current, hasManyPrepared)
}

// countChanges returns the changes between two readings. movedCount is that of the updates that are not HOT.
func countChanges(start, end store.UpdateCounts) (insertCount, updateCount, movedCount int64) {
	updateCount = end.UpdateCount - start.UpdateCount
	return end.InsertCount - start.InsertCount, updateCount, updateCount - (end.HOTUpdateCount - start.HOTUpdateCount)
}

// chooseGrowthFillfactor judges the interval that ends at current, if that has enough changes, and starts the next one.
func (s *updateSample) chooseGrowthFillfactor(current store.UpdateCounts, hasManyPrepared bool) int {
	insertCount, updateCount, movedCount := countChanges(s.growthStart, current)
	if insertCount < 0 || updateCount < 0 { // the statistics were reset
		s.growthStart = current
		return current.LoweredFillfactor
	}
	if insertCount+updateCount < growthSampleSize {
		return current.LoweredFillfactor
	}
	s.growthStart = current
	insertShare := int(100 * insertCount / (insertCount + updateCount))
	areMostMoved := movedCount > updateCount/2
	s.isIneffective = s.isIneffective || areMostMoved && current.LoweredFillfactor != 0
	switch {
	case s.isIneffective || insertShare < minGrowthFillfactor:
	case current.LoweredFillfactor != 0 && insertShare <= current.LoweredFillfactor*3/2:
		return current.LoweredFillfactor
	case current.LoweredFillfactor == 0 && hasManyPrepared && insertShare*3/2 <= current.Fillfactor && areMostMoved && canBeHOT(updateCount, movedCount):
		return insertShare
	}
	return 0
}

// canBeHOT is false for updates of an indexed column.
func canBeHOT(updateCount, movedCount int64) bool { return movedCount < updateCount-updateCount/50 }

// shouldBeLowered judges the interval that ends at current, if that has enough updates, and starts the next one.
func (s *updateSample) shouldBeLowered(current store.UpdateCounts) bool {
	insertCount, updateCount, movedCount := countChanges(s.start, current)
	isLowered := current.LoweredFillfactor != 0
	sampleSize := max(minSampleUpdateCount, current.RowCount)
	if isLowered {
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
		return isLowered
	case isLowered:
		s.isIneffective = movedCount > updateCount/2
		return !s.isIneffective
	}
	// A succession of short prepared transactions also counts as blocked pruning, but leaves few versions.
	return current.DeadRowCount >= current.RowCount && movedCount > updateCount/20 && canBeHOT(updateCount, movedCount)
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

func (a *FillfactorAdjuster) adjustTables(ctx context.Context, conn *pgx.Conn, isPruningBlocked, hasManyPrepared bool, now time.Time) error {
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
			a.samples[counts.OID] = &updateSample{start: counts, growthStart: counts}
		}
		switch fillfactor := a.samples[counts.OID].chooseFillfactor(counts, hasManyPrepared); {
		case err != nil || fillfactor == counts.LoweredFillfactor:
		case fillfactor != 0:
			err = a.logStatements(a.ID.LowerFillfactor(ctx, conn, counts.OID, fillfactor))
		default:
			err = a.logStatements(a.ID.RestoreFillfactors(ctx, conn, counts.OID))
		}
	}
	return err
}

func (a *FillfactorAdjuster) logStatements(statements []string, err error) error {
	for _, statement := range statements {
		a.logger.Info("changed a fillfactor, which is low only while row versions cannot be pruned", "statement", statement)
	}
	return err
}
