package target

import (
	"sync"
	"time"

	"pgfanout/internal/base/pg"
)

// recentDeleteAge is how long a ChangeTracker keeps a DELETE.
const recentDeleteAge = time.Minute

// ChangeTracker remembers the changes by which writers can have filled or emptied a table. It is safe for concurrent use.
type ChangeTracker struct {
	mutex  sync.Mutex
	tables map[pg.OID]changeTimes
}

type changeTimes struct {
	lastDelete time.Time
	isFilled   bool // an INSERT has followed the last DELETE or TRUNCATE
}

// recordStatement does nothing if c is nil.
func (c *ChangeTracker) recordStatement(table pg.OID, kinds OperationKind) {
	if c == nil || kinds&(Insert|Delete|Truncate) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.tables == nil {
		c.tables = map[pg.OID]changeTimes{}
	}
	times := changeTimes{lastDelete: c.tables[table].lastDelete, isFilled: kinds&Insert != 0}
	if kinds&Delete != 0 {
		times.lastDelete = time.Now()
	}
	c.tables[table] = times
}

// ListRecentTables returns the tables with a recent DELETE, and those that have received rows since their last one.
func (c *ChangeTracker) ListRecentTables() (deletedOIDs, filledOIDs []pg.OID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	minTime := time.Now().Add(-recentDeleteAge)
	for table, times := range c.tables {
		if times.lastDelete.After(minTime) {
			deletedOIDs = append(deletedOIDs, table)
		} else if !times.isFilled {
			delete(c.tables, table)
		}
		if times.isFilled {
			filledOIDs = append(filledOIDs, table)
		}
	}
	return deletedOIDs, filledOIDs
}
