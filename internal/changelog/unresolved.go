package changelog

import (
	"cmp"
	"slices"
	"sync"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// UnresolvedPrepares lists the Prepare entries that have no verdict at EndLSN.
type UnresolvedPrepares struct {
	EndLSN     pg.LSN
	ListSorted func() []entry.PendingPrepare // by LSN; the result is shared
}

// SetUnresolved takes the Prepare entries that have no verdict at endLSN, which the log must have reached.
func (l *Log) SetUnresolved(endLSN pg.LSN, prepares []entry.PendingPrepare) {
	l.unresolved.Store(&UnresolvedPrepares{EndLSN: endLSN, ListSorted: sync.OnceValue(func() []entry.PendingPrepare {
		slices.SortFunc(prepares, func(a, b entry.PendingPrepare) int { return cmp.Compare(a.LSN, b.LSN) })
		return prepares
	})})
}

// GetUnresolved returns the arguments of the last SetUnresolved, or nil.
func (l *Log) GetUnresolved() *UnresolvedPrepares { return l.unresolved.Load() }

// HasVerdict reports whether the last SetUnresolved shows that the log has the verdict of a Prepare entry.
func (l *Log) HasVerdict(prepareLSN pg.LSN) bool {
	unresolved := l.unresolved.Load()
	if unresolved == nil || prepareLSN >= unresolved.EndLSN {
		return false
	}
	_, isUnresolved := slices.BinarySearchFunc(unresolved.ListSorted(), prepareLSN, func(prepare entry.PendingPrepare, lsn pg.LSN) int {
		return cmp.Compare(prepare.LSN, lsn)
	})
	return !isUnresolved
}
