package locks

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
)

// waitGraph is the subscriber's lock waits at one time.
type waitGraph struct {
	waits   map[int64]*store.LockWait // by PID
	ownPIDs []int64
}

// listOwnWaits omits the waits that order the commits.
func (g *waitGraph) listOwnWaits() (waits []*store.LockWait) {
	for _, pid := range g.ownPIDs {
		if wait := g.waits[pid]; wait != nil && !wait.IsOrdering {
			waits = append(waits, wait)
		}
	}
	return waits
}

// findBlockers follows waits through any number of processes. It returns the subscription's prepared transactions
// that they reach, and whether they reach another process that is running.
func (g *waitGraph) findBlockers(waits []*store.LockWait) (lsns []pg.LSN, canEnd bool) {
	reached := slices.Clone(waits)
	for index := 0; index < len(reached); index++ {
		lsns = append(lsns, reached[index].BlockingLSNs...)
		for _, pid := range reached[index].BlockingPIDs {
			if next := g.waits[pid]; next == nil {
				canEnd = canEnd || pid != 0 && !g.isOwn(pid)
			} else if !slices.Contains(reached, next) {
				reached = append(reached, next)
			}
		}
	}
	slices.Sort(lsns)
	return slices.Compact(lsns), canEnd
}

func (g *waitGraph) isOwn(pid int64) bool { return slices.Contains(g.ownPIDs, pid) }

func (g *waitGraph) listExternalBlockers(wait *store.LockWait) []int64 {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(wait.BlockingPIDs))), g.isOwn)
}

// isInTableDeadlock reports whether a process that blocks an own wait waits itself for another table of an own backend.
func (g *waitGraph) isInTableDeadlock(wait *store.LockWait) bool {
	return slices.ContainsFunc(g.listExternalBlockers(wait), func(pid int64) bool {
		other := g.waits[pid]
		return other != nil && other.IsForTable && other.Table != wait.Table && slices.ContainsFunc(other.BlockingPIDs, g.isOwn)
	})
}

// findExternalWait returns an own wait for another process or a prepared transaction, or nil if none has lasted minDuration.
func (g *waitGraph) findExternalWait(minDuration time.Duration) *store.LockWait {
	for _, wait := range g.listOwnWaits() {
		if wait.Duration >= minDuration+wait.AutovacuumDelay && len(g.listExternalBlockers(wait)) > 0 {
			return wait
		}
	}
	return nil
}

func (g *waitGraph) describeWait(wait *store.LockWait) *failure.Error {
	var names []string
	for _, pid := range g.listExternalBlockers(wait) {
		if pid == 0 {
			names = append(names, "a prepared transaction")
		} else {
			names = append(names, fmt.Sprint("process ", pid))
		}
	}
	return failure.New(failure.CodeLockWait, "the applier waits for a lock of %s on the subscriber", strings.Join(names, ", ")).WithTable(wait.Table)
}
