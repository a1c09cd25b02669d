package router

import (
	"context"
	"slices"
	"sort"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/publication"
)

// Follower selects the entries of a feed for one filter. It is not safe for concurrent use.
type Follower struct {
	router *Router
	feed   *feed
	interestCache
	selected []entryIndex // scratch space
}

// NewFollower starts the feed of log unless it is running. The caller must close the result.
func (r *Router) NewFollower(log *changelog.Log, filter *publication.Filter) *Follower {
	return &Follower{router: r, feed: r.acquireFeed(log), interestCache: newInterestCache(filter)}
}

// Close stops the feed if no other Follower uses it.
func (f *Follower) Close() { f.router.releaseFeed(f.feed) }

// ReadEntries passes the selected entries after position to process, which must pass them to the filter before it
// returns. The filter must have all Table messages in force at position. onIdle precedes each wait for a chunk.
//
// It returns the position after which the feed lacks an entry. If hasRead is false, it has called neither function.
func (f *Follower) ReadEntries(ctx context.Context, position pg.LSN, process func(messages []byte) error, onIdle func(position pg.LSN) error) (_ pg.LSN, hasRead bool, _ error) {
	sequence, isFound := f.feed.findSequence(position)
	for ; isFound; sequence++ {
		next, err := f.feed.waitForChunk(ctx, sequence)
		if next == nil || next.startLSN > position {
			return position, hasRead, err
		}
		if next.endLSN < position {
			continue // the stream's own reader was ahead of the feed
		}
		start := sort.Search(len(next.entries), func(index int) bool { return next.entries[index].endLSN > position })
		if start > 0 && next.entries[start-1].isHeartbeat && next.entries[start-1].endLSN == position {
			start-- // its repetition shows that the subscriber is current
		}
		if err := f.processChunk(next, entryIndex(start), process); err != nil {
			return position, true, err
		}
		position, hasRead = next.endLSN, true
		if f.feed.hasChunk(sequence + 1) {
			continue
		}
		if err := onIdle(position); err != nil {
			return position, true, err
		}
	}
	return position, false, nil
}

// processChunk selects the remaining entries again whenever one has changed the interests of the filter.
func (f *Follower) processChunk(c *chunk, start entryIndex, process func([]byte) error) error {
	for isOutdated := true; isOutdated; {
		isOutdated = false
		for _, index := range f.selectEntries(c, start) {
			if err := process(c.getEntry(index)); err != nil {
				return err
			}
			if isOutdated = f.isOutdated(); isOutdated {
				start = index + 1
				break
			}
		}
	}
	return nil
}

// selectEntries returns ascending indexes from start on, which are valid until the next call.
func (f *Follower) selectEntries(c *chunk, start entryIndex) []entryIndex {
	f.dropOutdated()
	selected := append(f.selected[:0], c.unrouted...)
	for _, group := range c.groups {
		selected = c.appendEntries(selected, group, f.getInterest(group.groupKey))
	}
	slices.Sort(selected)
	f.selected = slices.Compact(selected)
	position, _ := slices.BinarySearch(f.selected, start)
	return f.selected[position:]
}
