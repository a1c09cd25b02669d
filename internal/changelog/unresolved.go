package changelog

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// UnresolvedPrepares lists the Prepare entries that have no verdict at EndLSN.
type UnresolvedPrepares struct {
	EndLSN     pg.LSN
	ListSorted func() []entry.PendingPrepare // by LSN; the result is shared
}

// prepareRegistry passes the decoder's latest UnresolvedPrepares to the streams.
type prepareRegistry struct {
	unresolved atomic.Pointer[UnresolvedPrepares]
}

// SetUnresolved takes the Prepare entries that have no verdict at endLSN, which the log must have reached.
func (r *prepareRegistry) SetUnresolved(endLSN pg.LSN, prepares []entry.PendingPrepare) {
	r.unresolved.Store(&UnresolvedPrepares{EndLSN: endLSN, ListSorted: sync.OnceValue(func() []entry.PendingPrepare {
		slices.SortFunc(prepares, func(a, b entry.PendingPrepare) int { return cmp.Compare(a.LSN, b.LSN) })
		return prepares
	})})
}

// GetUnresolved returns the arguments of the last SetUnresolved, or nil.
func (r *prepareRegistry) GetUnresolved() *UnresolvedPrepares { return r.unresolved.Load() }

// HasVerdict reports whether the last SetUnresolved shows that the log has the verdict of a Prepare entry.
func (r *prepareRegistry) HasVerdict(prepareLSN pg.LSN) bool {
	unresolved := r.unresolved.Load()
	if unresolved == nil || prepareLSN >= unresolved.EndLSN {
		return false
	}
	_, isUnresolved := slices.BinarySearchFunc(unresolved.ListSorted(), prepareLSN, func(prepare entry.PendingPrepare, lsn pg.LSN) int {
		return cmp.Compare(prepare.LSN, lsn)
	})
	return !isUnresolved
}
