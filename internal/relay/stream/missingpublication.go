package stream

import (
	"context"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/publication"
)

const (
	// missingPublicationTimeout lets a migration drop a publication and create it again in its next transaction.
	missingPublicationTimeout      = 5 * time.Second
	missingPublicationPollInterval = 20 * time.Millisecond
)

// publicationGuard ends a stream while one of its publications does not exist. The log omits the commits of tables that
// no publication contains, so there may be no entry at which the subscription could stop.
type publicationGuard struct {
	*Sender
	deadline time.Time // zero while all publications exist
	endLSN   pg.LSN    // the end of the log when the deadline was found expired, or 0
}

// newPublicationGuard grants no timeout to a stream that starts without a publication.
func (s *Sender) newPublicationGuard(filter *publication.Filter) *publicationGuard {
	guard := &publicationGuard{Sender: s}
	if filter.LacksPublication() {
		guard.deadline = time.Now()
	}
	filter.IsPublicationOverdue = guard.isOverdue
	return guard
}

// checkLatestState succeeds if the publications exist at the end of the log, where their tables enter the slice again.
func (g *publicationGuard) checkLatestState() error {
	return publication.CheckPublications(g.Log.GetState(), g.Publications)
}

func (g *publicationGuard) isOverdue() bool {
	return !g.deadline.IsZero() && !time.Now().Before(g.deadline) && g.checkLatestState() != nil
}

// checkPosition follows each buffer of the log. It first lets the entries up to the deadline pass, because a
// Failure message among them gives the operator an LSN.
func (g *publicationGuard) checkPosition(ctx context.Context, filter *publication.Filter, position pg.LSN) error {
	if !filter.LacksPublication() {
		g.deadline, g.endLSN = time.Time{}, 0
		return nil
	}
	if g.deadline.IsZero() {
		g.deadline = time.Now().Add(missingPublicationTimeout)
	}
	for !filter.IsInEntry() {
		endLSN := g.Log.GetEnd().LSN
		if g.endLSN == 0 && g.isOverdue() {
			g.endLSN = endLSN
		}
		switch cause := g.checkLatestState(); {
		case cause != nil && g.endLSN != 0 && position >= g.endLSN:
			return NewBlockedError(g.Log, cause)
		case cause == nil || position < endLSN:
			return nil
		}
		if err := task.Sleep(ctx, missingPublicationPollInterval); err != nil {
			return err
		}
	}
	return nil
}
