package copier

import (
	"slices"
	"time"
)

// The Copy entry applies the changes that the publisher has committed during the last pass, while the other tables wait.
// The last pass must therefore be short, and not one that a checkpoint or another load has delayed.

const (
	// maxFinalPassDuration is the duration below which a further pass gains too little.
	maxFinalPassDuration = 500 * time.Millisecond
	// After minStallCount passes without progress, the next pass that is shorter than its predecessor is the last. After maxStallCount, any pass is.
	minStallCount = 3
	maxStallCount = 5
)

// passHistory decides which pass is the last.
type passHistory struct {
	durations  []time.Duration
	stallCount int
}

// addPass takes the duration of a pass, and whether the publisher has changed a copied table during the previous one.
func (h *passHistory) addPass(duration time.Duration, hasChanges bool) (isLast bool) {
	previousCount := len(h.durations)
	h.durations = append(h.durations, duration)
	if duration < maxFinalPassDuration || previousCount > 0 && !hasChanges {
		return true
	}
	// The early insertion of a new row follows its refresh by one pass, so the durations can alternate.
	if previousCount >= 2 && duration >= h.durations[previousCount-2]*9/10 {
		h.stallCount++
	}
	return h.stallCount >= maxStallCount || h.stallCount >= minStallCount && duration < h.durations[previousCount-1]
}

// hasChanges reports whether the last pass has found changes of a table since its earlier snapshot.
func (r *Result) hasChanges() bool {
	return slices.ContainsFunc(r.tables, func(table *stagedTable) bool { return table.plan.HasChanges })
}
