package batch

import (
	"context"
	"runtime/debug"
	"slices"
	"time"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/movedrows"
	"pgfanout/internal/apply/tablecache"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
)

const (
	// receiveQueueLength is the number of received buffers that can await the reader.
	receiveQueueLength = 8
	// maxQueuedBufferSize is the size of a buffer above which no other is received until it has been read.
	maxQueuedBufferSize = 8 << 20
)

// idleHandler is called before each wait for input. If it returns a positive timeout, it is called again
// after that time without input, or when an application starts to wait.
type idleHandler func() (timeout time.Duration, err error)

// streamReader splits the stream into messages, and passes the table descriptors to a tablecache.Cache.
type streamReader struct {
	tables     *tablecache.Cache
	handleIdle idleHandler
	Omissions  omissionFilter
	MovedRows  *movedrows.Filter
	// AdmitBuffer may delay a received buffer, or end the stream before it.
	AdmitBuffer func([]byte) error

	Buffers   chan []byte
	Err       error  // set before buffers is closed
	HasFailed bool   // ReadMessage has returned err
	buffer    []byte // the unread part of the current buffer
	// unread is a stack of buffers that precede buffer. Their descriptors and omissions are processed.
	unread [][]byte
	// peeked has the buffers that follow buffer and have been taken from buffers.
	peeked [][]byte
	timer  *time.Timer

	isBufferLarge   bool
	largeBufferRead chan struct{}
}

func NewStreamReader(tables *tablecache.Cache, handleIdle idleHandler) *streamReader {
	return &streamReader{tables: tables, MovedRows: movedrows.NewFilter(tables), handleIdle: handleIdle, timer: time.NewTimer(time.Hour), largeBufferRead: make(chan struct{}, 1)}
}

// OpenQueue must precede each ReceiveBuffers, whose caller then closes buffers.
func (r *streamReader) OpenQueue() {
	r.Buffers = make(chan []byte, receiveQueueLength)
	r.HasFailed = false
}

// ReceiveBuffers runs in a goroutine of its own until the stream fails or ctx ends.
func (r *streamReader) ReceiveBuffers(ctx context.Context, stream *protocol.Stream, observe func([]byte)) (hasRelayFailed bool) {
	for {
		buffer, err := stream.Receive()
		if err != nil {
			r.Err = err
			return ctx.Err() == nil
		}
		if r.Err = r.AdmitBuffer(buffer); r.Err != nil {
			return false
		}
		observe(buffer)
		isLarge := len(buffer) > maxQueuedBufferSize
		connection.SendValue(ctx, r.Buffers, buffer)
		if isLarge {
			select {
			case <-r.largeBufferRead:
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			r.Err = context.Cause(ctx)
			return false
		}
	}
}

// ReadMessage returns the next message other than a table descriptor.
func (r *streamReader) ReadMessage() (entry.Message, error) {
	if last := len(r.unread) - 1; last >= 0 {
		message, rest, err := entry.CutMessage(r.unread[last])
		r.unread[last] = nil
		r.unread = r.unread[:last]
		r.UnreadMessages(rest)
		return message, err
	}
	for {
		for len(r.buffer) == 0 {
			if err := r.waitForBuffer(); err != nil {
				return nil, err
			}
		}
		message, rest, err := entry.CutMessage(r.buffer)
		r.buffer = rest
		if err == nil && message.GetKind() == entry.MessageMovedRow {
			if message = r.MovedRows.FilterMessage(message); message == nil {
				continue
			}
		}
		if err == nil {
			if message = r.Omissions.filterMessage(message); message == nil {
				continue
			}
		}
		if err != nil || message.GetKind() != entry.MessageTable {
			return message, err
		}
		if _, err = r.tables.AddSource(message); err != nil {
			return nil, err
		}
	}
}

// UnreadMessages makes messages the next ones that ReadMessage returns.
func (r *streamReader) UnreadMessages(messages []byte) {
	if len(messages) > 0 {
		r.unread = append(r.unread, messages)
	}
}

// PeekMessages returns the unread part of the current buffer.
func (r *streamReader) PeekMessages() []byte { return r.buffer }

// PeekLaterBuffers returns up to receiveQueueLength buffers.
func (r *streamReader) PeekLaterBuffers() [][]byte {
	for len(r.Buffers) > 0 && len(r.peeked) < receiveQueueLength {
		r.peeked = append(r.peeked, <-r.Buffers)
	}
	return r.peeked
}

func (r *streamReader) setBuffer(buffer []byte) {
	r.buffer = buffer
	r.isBufferLarge = len(buffer) > maxQueuedBufferSize
}

func (r *streamReader) waitForBuffer() error {
	if r.isBufferLarge {
		r.isBufferLarge = false
		r.buffer = nil
		// Otherwise the next large row is allocated before the copies of this one are collected.
		debug.FreeOSMemory()
		r.largeBufferRead <- struct{}{}
	}
	if len(r.peeked) > 0 {
		r.setBuffer(r.peeked[0])
		r.peeked = slices.Delete(r.peeked, 0, 1)
		return nil
	}
	var expired <-chan time.Time
	if len(r.Buffers) == 0 {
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
	case buffer, isOpen := <-r.Buffers:
		if !isOpen {
			r.HasFailed = true
			return r.Err
		}
		r.setBuffer(buffer)
	case <-expired:
	case <-r.tables.Activity.Waiters.GetSignal():
	}
	return nil
}
