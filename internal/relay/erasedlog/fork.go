package erasedlog

import (
	"context"
	"fmt"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
)

// hasAnchor does not wait for log.
func hasAnchor(ctx context.Context, log *changelog.Log, anchor pg.Anchor) (bool, error) {
	if anchor.LSN > log.GetEnd().LSN {
		return false, nil
	}
	actual, err := log.FindAnchor(ctx, pg.Position{Timeline: anchor.Timeline, LSN: anchor.LSN})
	return err == nil && actual == anchor, err
}

// FindSharedLSN returns the highest position below endLSN that is known to be in the histories of both l and current. Two histories that
// have one transaction are equal up to it, so the search is binary. It fails unless both logs have the entries after the result.
func (l *Log) FindSharedLSN(ctx context.Context, current *changelog.Log, endLSN pg.LSN) (pg.LSN, error) {
	floor := max(l.GetFloor(), current.GetFloor())
	sharedLSN := l.forkLSN
	for low, high := max(sharedLSN, floor), endLSN; low < high; {
		middle := high - (high-low)/2
		anchor, err := l.FindSharedAnchor(ctx, pg.Position{LSN: middle})
		isShared := anchor.LSN <= low || anchor.Time == 0 // no transaction ends between low and middle
		if err == nil && !isShared {
			if isShared, err = hasAnchor(ctx, current, anchor); isShared {
				sharedLSN = anchor.LSN
			}
		}
		switch {
		case err != nil:
			return 0, err
		case isShared:
			low = middle
		default:
			high = anchor.LSN - 1
		}
	}
	if sharedLSN < floor {
		return 0, fmt.Errorf("the change log starts at %s, but the two histories are known to be equal only up to %s", floor, sharedLSN)
	}
	return sharedLSN, nil
}
