package apply

import (
	"context"
	"fmt"
	"time"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
)

// receiveQueueLength is the number of received buffers that can await the reader.
const receiveQueueLength = 8

// idleHandler is called before each wait for input. If it returns a positive timeout, it is called again
// after that time without input.
type idleHandler func() (timeout time.Duration, err error)

// streamReader splits the stream into messages, and passes the table descriptors to a tableCache.
type streamReader struct {
	tables     *tableCache
	handleIdle idleHandler
	omissions  omissionFilter

	buffers   chan []byte
	err       error  // set before buffers is closed
	hasFailed bool   // readMessage has returned err
	buffer    []byte // the unread part of the current buffer
	timer     *time.Timer
}

func newStreamReader(tables *tableCache, handleIdle idleHandler) *streamReader {
	return &streamReader{tables: tables, handleIdle: handleIdle, buffers: make(chan []byte, receiveQueueLength), timer: time.NewTimer(time.Hour)}
}

// receiveBuffers runs in a goroutine of its own until the stream fails or ctx ends.
func (r *streamReader) receiveBuffers(ctx context.Context, stream *protocol.Stream) (hasRelayFailed bool) {
	defer close(r.buffers)
	for {
		buffer, err := stream.Receive()
		if err != nil {
			r.err = err
			return ctx.Err() == nil
		}
		select {
		case r.buffers <- buffer:
		case <-ctx.Done():
			r.err = context.Cause(ctx)
			return false
		}
	}
}

// readMessage returns the next message other than a table descriptor.
func (r *streamReader) readMessage() (entry.Message, error) {
	for {
		for len(r.buffer) == 0 {
			if err := r.waitForBuffer(); err != nil {
				return nil, err
			}
		}
		message, rest, err := entry.CutMessage(r.buffer)
		r.buffer = rest
		if err == nil && r.omissions.isOmitted(message) {
			continue
		}
		if err != nil || message.GetKind() != entry.MessageTable {
			return message, err
		}
		if _, err = r.tables.addSource(message); err != nil {
			return nil, err
		}
	}
}

func (r *streamReader) waitForBuffer() error {
	var expired <-chan time.Time
	if len(r.buffers) == 0 {
		timeout, err := r.handleIdle()
		if err != nil {
			return err
		}
		if timeout > 0 {
			r.timer.Reset(timeout)
			expired = r.timer.C
		}
	}
	select {
	case buffer, isOpen := <-r.buffers:
		if !isOpen {
			r.hasFailed = true
			return r.err
		}
		r.buffer = buffer
	case <-expired:
	}
	return nil
}

func newSequenceError(format string, arguments ...any) error {
	return fmt.Errorf("the relay sent "+format, arguments...)
}
