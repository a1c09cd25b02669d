package check

import (
	"fmt"

	"pgfanout/internal/publication"
)

// The entries in a server's lock table for a table with two indexes that is copied, and for one with a
// primary key and TOAST storage that is created.
const copiedTableLockCount, createdTableLockCount = 3, 6

// estimateCopyLockCount counts each partition of the publisher as a table.
func estimateCopyLockCount(targets []publication.Target) (lockCount int) {
	for index := range targets {
		lockCount += copiedTableLockCount * len(targets[index].Sources)
	}
	return lockCount
}

// checkLockTable warns if one transaction with lockCount locks exceeds the nominal size of a server's
// lock table. It can still succeed, because the table grows into unused shared memory.
func (c *checker) checkLockTable(serverName string, properties *server, lockCount int) {
	transactionCount := properties.MaxConnectionCount + properties.MaxPreparedCount
	if capacity := properties.MaxLockCount * transactionCount; lockCount > capacity {
		c.addFinding(SeverityWarning,
			fmt.Sprintf("creating or copying its tables takes about %d locks in one transaction, but the %s has room for %d", lockCount, serverName, capacity),
			fmt.Sprintf("on the %s: %s", serverName, formatRestartFix("max_locks_per_transaction", 2*lockCount/transactionCount)))
	}
}
