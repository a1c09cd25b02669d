package stream

import (
	"context"
	"errors"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/router"
)

// routedBatchSize is the size up to which the output for the entries of a chunk is sent together.
const routedBatchSize = 32 << 10

// routedBatch joins the outputs of a filter, which receives routed entries one at a time.
type routedBatch struct {
	next     MessageHandler
	isActive bool
	messages []byte
}

func (b *routedBatch) write(messages []byte) error {
	if !b.isActive {
		return b.next(messages)
	}
	if len(b.messages)+len(messages) > routedBatchSize {
		if err := b.flush(); err != nil {
			return err
		}
	}
	if len(messages) > routedBatchSize {
		return b.next(messages)
	}
	b.messages = append(b.messages, messages...)
	return nil
}

func (b *routedBatch) flush() error {
	messages := b.messages
	if len(messages) == 0 {
		return nil
	}
	b.messages = messages[:0]
	return b.next(messages)
}

// logFollower passes the log to a filter without end. It scans a backlog in parallel. While the log has many readers, it takes
// the entries from the router whenever that has them.
type logFollower struct {
	router *router.Router // may be nil
	log    logSource
	source *cursor // stays open beside the router, so that the stream keeps its share of the readers' memory
	filter *publication.Filter
	guard  *publicationGuard
	input  MessageHandler // passes its messages to filter
	output *routedBatch
}

func (f *logFollower) followLog(ctx context.Context) error {
	var follower *router.Follower
	scanner := router.NewScanner(f.filter)
	for {
		messages, err := f.source.read(ctx, NoLimit)
		if messages == nil {
			return err
		}
		if err := f.input(messages); err != nil {
			return err
		}
		if err := f.guard.checkPosition(ctx, f.filter, f.source.position); err != nil {
			return err
		}
		if f.router == nil || f.source.precedesSwitch() {
			continue
		}
		if err := f.scanBacklog(ctx, scanner); err != nil {
			return err
		}
		if !f.log.HasManyReaders() {
			continue
		}
		if follower == nil {
			follower = f.router.NewFollower(f.log.Log, f.filter)
			defer follower.Close()
		}
		if !f.source.isInEntry && len(f.source.unread) == 0 && !f.source.Reader.HasEarlierTables() {
			if err := f.readRouted(ctx, follower); err != nil {
				return err
			}
		}
	}
}

// scanBacklog returns with the cursor at the first block that the scanner leaves to it.
func (f *logFollower) scanBacklog(ctx context.Context, scanner *router.Scanner) error {
	if len(f.source.unread) > 0 {
		return nil
	}
	if err := f.source.releaseBuffer(); err != nil {
		return err
	}
	f.output.isActive = true
	err := scanner.ReadBlocks(ctx, f.source.Reader.Reader, func(messages []byte) error {
		for f.source.unread = messages; len(f.source.unread) > 0; {
			messages, err := f.source.read(ctx, NoLimit)
			if err == nil {
				err = f.input(messages)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}, func() error { return f.flushOutput(ctx, f.source.position) })
	f.output.isActive = false
	if err != nil {
		return errors.Join(err, f.output.flush()) // the entries before the error
	}
	return nil
}

func (f *logFollower) flushOutput(ctx context.Context, position pg.LSN) error {
	if err := f.output.flush(); err != nil {
		return err
	}
	return f.guard.checkPosition(ctx, f.filter, position)
}

// readRouted returns when the router lacks the next entry, with the cursor at that entry.
func (f *logFollower) readRouted(ctx context.Context, follower *router.Follower) error {
	if err := f.source.releaseBuffer(); err != nil {
		return err
	}
	f.output.isActive = true
	flushOutput := func(position pg.LSN) error { return f.flushOutput(ctx, position) }
	position, hasRead, err := follower.ReadEntries(ctx, f.source.position, f.input, flushOutput)
	f.output.isActive = false
	if err != nil {
		return errors.Join(err, f.output.flush()) // the entries before the error
	} else if !hasRead {
		return nil
	} else if err := flushOutput(position); err != nil {
		return err
	}
	reopened, err := OpenCursor(ctx, f.log, position)
	if err != nil {
		return err
	}
	f.source.Close()
	f.source = reopened
	return nil
}
