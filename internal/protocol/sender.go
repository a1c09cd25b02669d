package protocol

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"
)

// errorFrameTimeout is the time in which a client must read the error that ends its stream.
const errorFrameTimeout = 250 * time.Millisecond

// ErrClientDisconnected reports that the client has closed its stream.
var ErrClientDisconnected = errors.New("the client closed the stream")

// Sender is the relay's end of a stream.
type Sender struct {
	cancel       context.CancelCauseFunc
	wakeRequests chan struct{}

	mutex          sync.Mutex // guards the next three fields
	writer         frameWriter
	keepaliveTimer *time.Timer   // each frame restarts it
	keepaliveDelay time.Duration // see StreamInfo

	// These belong to the caller of SendMessages, and are nil unless it is spooling.
	spool     *frameWriter
	spoolFile *spoolFile
}

// ServeStream upgrades the connection of a stream request and calls serve, whose context is
// canceled when ctx is done or the client disconnects. It sends the error of serve, or the cause of
// the cancellation, to the client and returns it. Data is compressed if shouldCompress is true.
func ServeStream(ctx context.Context, writer http.ResponseWriter, shouldCompress bool, serve func(context.Context, *Sender) error) error {
	conn, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return err
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer func() { _ = conn.Close() }()
	if err := conn.SetDeadline(time.Time{}); err != nil {
		return err
	}
	if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+upgradeToken+"\r\n\r\n"); err != nil {
		return err
	}

	ctx, cancel := context.WithCancelCause(ctx)
	sender := &Sender{writer: frameWriter{output: conn, shouldCompress: shouldCompress}, cancel: cancel}
	sender.wakeRequests, sender.keepaliveTimer = make(chan struct{}, 1), time.NewTimer(KeepaliveInterval)
	goroutines.Go(func() {
		_, _ = conn.Read(make([]byte, 1)) // a client sends nothing, so any result ends the stream
		cancel(ErrClientDisconnected)
	})
	goroutines.Go(func() { sender.sendKeepalives(ctx) })
	// The deadline releases a write that a stalled client blocks, and leaves time for the error frame.
	context.AfterFunc(ctx, func() { _ = conn.SetWriteDeadline(time.Now().Add(errorFrameTimeout)) })

	cancel(serve(ctx, sender))
	err = context.Cause(ctx)
	_ = sender.sendJSON(frameError, toRefusal(err)) // the client treats a missing frame as CodeUnavailable
	return err
}

// Cancel ends the stream with cause, also while a write is blocked.
func (s *Sender) Cancel(cause error) { s.cancel(cause) }

// SendInfo sends the info frame, which must precede all messages.
func (s *Sender) SendInfo(info StreamInfo) error {
	err := s.sendJSON(frameInfo, info)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keepaliveDelay = info.KeepaliveDelay
	return err
}

// SendMessages sends whole messages. It blocks while the client does not read.
func (s *Sender) SendMessages(messages []byte) error {
	if s.spool != nil {
		return s.spool.writePayload(frameData, messages)
	}
	return s.sendPayload(frameData, messages)
}

func (s *Sender) sendJSON(kind frameKind, value any) error {
	payload, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.sendPayload(kind, payload)
}

func (s *Sender) sendPayload(kind frameKind, payload []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.keepaliveTimer.Reset(KeepaliveInterval + s.keepaliveDelay)
	return s.writer.writePayload(kind, payload)
}

func (s *Sender) sendKeepalives(ctx context.Context) {
	for {
		kind := frameKeepalive
		select {
		case <-s.keepaliveTimer.C:
		case <-s.wakeRequests:
			kind = frameWake
		case <-ctx.Done():
			return
		}
		_ = s.sendPayload(kind, nil) // a failure closes the connection, which ends ctx
	}
}
