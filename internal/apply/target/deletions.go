package target

import (
	"sync"
	"time"

	"pgfanout/internal/base/pg"
)

// recentDeletionAge is how long a table stays in a DeletionTracker.
const recentDeletionAge = time.Minute

// DeletionTracker remembers the tables from which writers have deleted rows. It is safe for concurrent use.
type DeletionTracker struct {
	lastTimes sync.Map // by pg.OID
}

// recordDeletion does nothing if d is nil.
func (d *DeletionTracker) recordDeletion(table pg.OID) {
	if d != nil {
		d.lastTimes.Store(table, time.Now())
	}
}

// ListRecentTables returns the tables with a DELETE within recentDeletionAge.
func (d *DeletionTracker) ListRecentTables() (tables []pg.OID) {
	for table, lastTime := range d.lastTimes.Range {
		if time.Since(lastTime.(time.Time)) < recentDeletionAge {
			tables = append(tables, table.(pg.OID))
		} else {
			d.lastTimes.CompareAndDelete(table, lastTime)
		}
	}
	return tables
}
