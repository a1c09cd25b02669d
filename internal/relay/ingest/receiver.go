package ingest

import (
	"context"
	"errors"

	"pgfanout/internal/pg"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
)

// The receiver reads ahead by at most chunkCount buffers of chunkSize bytes.
const (
	chunkSize  = 512 << 10
	chunkCount = 32
)

// chunk is contiguous WAL of one timeline.
type chunk struct {
	timeline pg.TimelineID
	start    pg.LSN
	data     []byte
}

// receiver reads WAL on its own goroutine, across timeline switches.
type receiver struct {
	primary     hosts.Primary
	next        pg.LSN
	chunks      chan chunk  // closed after err is set
	buffers     chan []byte // the consumer returns each chunk's data here
	bufferCount int         // allocated so far; a relay that keeps up reuses few buffers
	err         error
}

func newReceiver(primary hosts.Primary, start pg.LSN) *receiver {
	return &receiver{primary: primary, next: start, chunks: make(chan chunk, chunkCount), buffers: make(chan []byte, chunkCount)}
}

// run calls onStart whenever the publisher has accepted a position.
func (r *receiver) run(ctx context.Context, onStart func()) {
	defer close(r.chunks)
	for {
		timeline := r.primary.History.FindTimeline(r.next)
		r.err = r.receiveTimeline(ctx, timeline, onStart)
		if !errors.Is(r.err, publisher.ErrTimelineEnded) || r.next != r.primary.History.GetEndLSN(timeline) {
			return
		}
	}
}

func (r *receiver) receiveTimeline(ctx context.Context, timeline pg.TimelineID, onStart func()) error {
	stream, err := r.primary.Host.StartWALStream(ctx, timeline, r.next)
	if err != nil {
		return err
	}
	defer stream.Close()
	onStart()
	for err == nil {
		if len(r.buffers) == 0 && r.bufferCount < chunkCount {
			r.bufferCount++
			r.buffers <- make([]byte, chunkSize)
		}
		var buffer []byte
		select {
		case buffer = <-r.buffers:
		case <-ctx.Done():
			return ctx.Err()
		}
		var size int
		size, err = stream.Read(buffer[:chunkSize])
		r.chunks <- chunk{timeline: timeline, start: r.next, data: buffer[:size]} // has room for every buffer
		r.next += pg.LSN(size)
	}
	return err
}
