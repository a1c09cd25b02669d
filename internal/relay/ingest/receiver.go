package ingest

import (
	"context"
	"errors"
	"io"
	"math"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/relay/archive"
	"pgfanout/internal/relay/hosts"
)

// The receiver reads ahead by at most chunkCount buffers of chunkSize bytes.
const (
	chunkSize  = 256 << 10
	chunkCount = batchCount + 6
)

// walMessageSize is MAX_SEND_SIZE of the walsender.
const walMessageSize = 128 << 10

// chunk is contiguous WAL of one timeline.
type chunk struct {
	timeline pg.TimelineID
	start    pg.LSN
	data     []byte
	isCopy   bool // data is not one of the receiver's buffers
}

// receiver reads WAL on its own goroutine, across timeline switches.
type receiver struct {
	primary      hosts.Primary
	archive      *archive.Archive // may be nil
	isFollowing  bool             // see archive.Request
	next         pg.LSN
	stopLSN      pg.LSN        // from which the consumer needs no WAL
	chunks       chan chunk    // closed after err is set; has room for every buffer
	buffers      *pool[[]byte] // the consumer releases each chunk's data
	limiter      readLimiter
	countStreams func() int
	err          error
}

func newReceiver(options Options, start pg.LSN) *receiver {
	return &receiver{
		archive: options.Archive, isFollowing: options.Store.IsFollowing(options.Primary), stopLSN: math.MaxUint64,
		primary: options.Primary, countStreams: options.CountStreams, next: start, chunks: make(chan chunk, chunkCount),
		buffers: newPool(chunkCount, func() []byte { return make([]byte, chunkSize) }),
	}
}

// run calls onStart whenever the publisher has accepted a position.
func (r *receiver) run(ctx context.Context, onStart func()) {
	defer close(r.chunks)
	startLSN := r.next
	r.err = r.receiveSegments(ctx, onStart)
	// The archive is verified from the start of a record, and no later position is known to be one.
	if r.archive != nil && r.next == startLSN && sqlconn.HasErrorCode(r.err, sqlconn.CodeUndefinedFile) {
		r.err = r.restoreSegments(ctx)
	}
	for r.err == nil && r.next < r.stopLSN {
		r.err = r.receiveSegments(ctx, onStart)
	}
}

// restoreSegments returns nil when the publisher has the next segment, or at stopLSN.
func (r *receiver) restoreSegments(ctx context.Context) error {
	history := r.primary.History
	stream := r.archive.Open(archive.Request{Primary: r.primary, StartLSN: r.next, IsFollowing: r.isFollowing})
	for r.next < r.stopLSN {
		buffer, err := r.buffers.acquire(ctx)
		if err != nil {
			return err
		}
		timeline := history.FindTimeline(r.next)
		size, err := stream.Read(ctx, buffer[:min(chunkSize, history.GetEndLSN(timeline)-r.next)])
		if err != nil {
			r.buffers.release(buffer)
			if errors.Is(err, archive.ErrEnd) {
				return nil
			}
			return err
		}
		r.chunks <- chunk{timeline: timeline, start: r.next, data: buffer[:size]}
		r.next += pg.LSN(size)
	}
	return nil
}

// receiveSegments returns nil when the next segment is in the files of another timeline.
func (r *receiver) receiveSegments(ctx context.Context, onStart func()) error {
	history := r.primary.History
	fileTimeline, endLSN := history.FindSegmentFiles(r.next, r.primary.Status.SegmentSize)
	// The walsender fails a whole message if that reaches into the fork's segment, which a later promotion may have renamed.
	startLSN := r.next
	if fileTimeline != history.GetTimeline() {
		startLSN -= startLSN % walMessageSize
	}
	stream, err := r.primary.StartWALStream(ctx, fileTimeline, startLSN)
	if err != nil {
		return err
	}
	defer stream.Close()
	onStart()
	_, err = io.CopyN(io.Discard, stream, int64(r.next-startLSN))
	for err == nil && r.next < endLSN {
		var buffer []byte
		if buffer, err = r.buffers.acquire(ctx); err != nil {
			return err
		}
		timeline := history.FindTimeline(r.next)
		maxSize := min(chunkSize, min(endLSN, history.GetEndLSN(timeline))-r.next)
		var size int
		if size, err = stream.Read(buffer[:maxSize]); size == 0 {
			r.buffers.release(buffer)
			return err
		}
		r.chunks <- chunk{timeline: timeline, start: r.next, data: buffer[:size]}
		r.next += pg.LSN(size)
		if err == nil && stream.IsCaughtUp() {
			err = stream.Pause(ctx, r.limiter.recordRead(time.Now(), stream.TakeMessageCount(), r.countStreams()))
		}
	}
	return err
}
