package changelog

import (
	"slices"
	"sync"

	"pgfanout/internal/base/pg"
)

// unresolvedPrepares lists the Prepare entries that have no verdict at endLSN.
type unresolvedPrepares struct {
	endLSN     pg.LSN
	listSorted func() []pg.LSN
}

// SetUnresolved takes the LSNs of the Prepare entries that have no verdict at endLSN, which the log must have reached.
func (l *Log) SetUnresolved(endLSN pg.LSN, lsns []pg.LSN) {
	l.unresolved.Store(&unresolvedPrepares{endLSN: endLSN, listSorted: sync.OnceValue(func() []pg.LSN {
		slices.Sort(lsns)
		return lsns
	})})
}

// HasVerdict reports whether the last SetUnresolved shows that the log has the verdict of a Prepare entry.
func (l *Log) HasVerdict(prepareLSN pg.LSN) bool {
	unresolved := l.unresolved.Load()
	if unresolved == nil || prepareLSN >= unresolved.endLSN {
		return false
	}
	_, isUnresolved := slices.BinarySearch(unresolved.listSorted(), prepareLSN)
	return !isUnresolved
}
