// Package router reads the end of the change log once for many streams, and gives each stream only the entries that
// can concern it. The cost of a stream then grows with the rows that it delivers, not with the commits of the publisher.
//
//	log --> feed (one reader) --> chunk, chunk, chunk --> Follower --> the stream's filter
//
// A chunk (chunk.go) holds whole entries, and indexes their rows by table, action and column value. A Follower
// (follower.go) looks up the constants of its filter there. It omits only Commit entries that consist of rows on which the
// filter would have no effect, and the filter processes all other entries, so routing does not change a stream.
//
// Chunks need not be contiguous: the feed skips an entry that is large or unreadable, and evicts old chunks. A stream
// reads whatever the chunks lack with a reader of its own, which also reports the errors and reserves the memory.
//
// A stream that is behind the feed has its own Scanner (scanner.go), which omits the same entries from the blocks in the files.
package router

import (
	"context"
	"errors"
	"sort"
	"sync"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/changelog"
)

const (
	// maxFeedSize limits the memory of the chunks. It covers the seconds by which the appliers of a lost relay are behind.
	maxFeedSize = 64 << 20
	// intervalPerFollower, times the number of followers, separates their wake-ups. It limits the network writes of all
	// streams, and so the commits of their appliers, to 5,000 a second.
	intervalPerFollower = 200 * time.Microsecond
	// restartDelay separates the readers of a feed.
	restartDelay = 10 * time.Millisecond
)

// Router runs a feed for each log that has followers. The zero value is ready, and safe for concurrent use.
type Router struct {
	mutex sync.Mutex // guards feeds, and precedes the mutex of a feed
	feeds map[*changelog.Log]*feed
}

// feed holds the latest chunks of a log.
type feed struct {
	log  *changelog.Log
	stop context.CancelFunc
	done chan struct{}

	mutex         sync.Mutex // guards the fields below
	followerCount int
	chunks        []*chunk
	firstSequence int // of chunks[0]
	size          int
	isReading     bool          // another chunk will follow the last one
	changed       chan struct{} // closed and replaced by update
}

func (r *Router) acquireFeed(log *changelog.Log) *feed {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	f := r.feeds[log]
	if f == nil {
		ctx, stop := context.WithCancel(context.Background())
		f = &feed{log: log, stop: stop, done: make(chan struct{}), changed: make(chan struct{})}
		if r.feeds == nil {
			r.feeds = map[*changelog.Log]*feed{}
		}
		r.feeds[log] = f
		go f.runReaders(ctx)
	}
	f.addFollowers(1)
	return f
}

func (r *Router) releaseFeed(f *feed) {
	r.mutex.Lock()
	isUnused := f.addFollowers(-1) == 0
	if isUnused {
		delete(r.feeds, f.log)
	}
	r.mutex.Unlock()
	if isUnused {
		f.stop()
		<-f.done
	}
}

// addFollowers returns the new count.
func (f *feed) addFollowers(delta int) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.followerCount += delta
	return f.followerCount
}

func (f *feed) runReaders(ctx context.Context) {
	defer close(f.done)
	for {
		err := f.readChunks(ctx)
		// A log is closed before entries are removed from its end.
		isClosed := errors.Is(err, changelog.ErrClosed)
		f.update(func() {
			if f.isReading = false; isClosed {
				f.evictChunks(0)
			}
		})
		if isClosed || task.Sleep(ctx, restartDelay) != nil {
			return
		}
	}
}

// readChunks starts at the end of the log, and returns at the first entry that no chunk can hold.
func (f *feed) readChunks(ctx context.Context) error {
	builder := newChunkBuilder(f.log.GetEnd().LSN)
	reader, err := f.log.NewReader(ctx, builder.endLSN)
	if err != nil {
		return err
	}
	defer reader.Close()
	reader.DiscardEarlierTables() // a follower has received them from its own reader
	reader.KeepRowBlocks()
	reader.SetLargeBlockHook(func(int) error { return errUnroutable })
	for err == nil {
		f.appendChunk(builder.cutChunk())
		f.update(func() { f.isReading = true })
		deadline := time.Now().Add(time.Duration(f.addFollowers(0)) * intervalPerFollower)
		for err == nil && len(builder.entries) == 0 {
			err = builder.readMessages(ctx, reader)
		}
		if err == nil {
			err = f.readUntil(ctx, deadline, reader, builder)
		}
	}
	f.appendChunk(builder.cutChunk())
	return err
}

// readUntil appends the chunks that become full before deadline.
func (f *feed) readUntil(ctx context.Context, deadline time.Time, reader *changelog.Reader, builder *chunkBuilder) (err error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for ; err == nil; err = builder.readMessages(ctx, reader) {
		if builder.startOffset >= maxChunkSize {
			f.appendChunk(builder.cutChunk())
		}
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return nil
	}
	return err
}

// appendChunk wakes no follower.
func (f *feed) appendChunk(next *chunk) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.chunks = append(f.chunks, next)
	f.size += next.getSize()
	f.evictChunks(maxFeedSize)
}

// update calls change under the mutex, and wakes the followers.
func (f *feed) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
	close(f.changed)
	f.changed = make(chan struct{})
}

// evictChunks requires the mutex.
func (f *feed) evictChunks(maxSize int) {
	for f.size > maxSize {
		f.size -= f.chunks[0].getSize()
		f.chunks[0] = nil
		f.chunks = f.chunks[1:]
		f.firstSequence++
	}
}

// findSequence returns the sequence number of the chunk at which a stream can continue after position. That chunk may not exist yet.
func (f *feed) findSequence(position pg.LSN) (sequence int, isFound bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := sort.Search(len(f.chunks), func(index int) bool { return f.chunks[index].endLSN > position })
	if index == len(f.chunks) {
		return f.firstSequence + index, f.isReading
	}
	return f.firstSequence + index, f.chunks[index].startLSN <= position
}

func (f *feed) hasChunk(sequence int) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return sequence < f.firstSequence+len(f.chunks)
}

// waitForChunk returns nil if the chunk was evicted, or if the feed has stopped before it.
func (f *feed) waitForChunk(ctx context.Context, sequence int) (*chunk, error) {
	for ctx.Err() == nil {
		var found *chunk
		f.mutex.Lock()
		index := sequence - f.firstSequence
		if index >= 0 && index < len(f.chunks) {
			found = f.chunks[index]
		}
		isFinal := found != nil || index < 0 || !f.isReading
		changed := f.changed
		f.mutex.Unlock()
		if isFinal {
			return found, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}
