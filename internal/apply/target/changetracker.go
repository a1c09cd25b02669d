package target

import (
	"sync"
	"time"

	"pgfanout/internal/base/pg"
)

// recentChangeAge is how long a ChangeTracker keeps an UPDATE or DELETE.
const recentChangeAge = time.Minute

// ChangeTracker remembers the changes by which writers can have filled, emptied or updated a table. It is safe for concurrent use.
type ChangeTracker struct {
	mutex  sync.Mutex
	tables map[pg.OID]changeTimes
}

type changeTimes struct {
	lastDelete, lastUpdate time.Time
	isFilled               bool // an INSERT has followed the last DELETE or TRUNCATE
}

// recordStatement does nothing if c is nil.
func (c *ChangeTracker) recordStatement(table pg.OID, kinds OperationKind) {
	if c == nil || kinds&(Insert|Update|Delete|Truncate) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.tables == nil {
		c.tables = map[pg.OID]changeTimes{}
	}
	times := c.tables[table]
	if kinds&(Insert|Delete|Truncate) != 0 {
		times.isFilled = kinds&Insert != 0
	}
	if kinds&Delete != 0 {
		times.lastDelete = time.Now()
	}
	if kinds&Update != 0 {
		times.lastUpdate = time.Now()
	}
	c.tables[table] = times
}

// ListRecentTables returns the tables with a recent DELETE, those that have received rows since their last one, and
// those with a recent UPDATE.
func (c *ChangeTracker) ListRecentTables() (deletedOIDs, filledOIDs, updatedOIDs []pg.OID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	minTime := time.Now().Add(-recentChangeAge)
	for table, times := range c.tables {
		hasDelete, hasUpdate := times.lastDelete.After(minTime), times.lastUpdate.After(minTime)
		if hasDelete {
			deletedOIDs = append(deletedOIDs, table)
		}
		if times.isFilled {
			filledOIDs = append(filledOIDs, table)
		}
		if hasUpdate {
			updatedOIDs = append(updatedOIDs, table)
		}
		if !hasDelete && !hasUpdate && !times.isFilled {
			delete(c.tables, table)
		}
	}
	return deletedOIDs, filledOIDs, updatedOIDs
}
