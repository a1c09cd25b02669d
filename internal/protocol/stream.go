package protocol

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"time"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// Stream is the client's end of a stream. Close may be called concurrently with Receive.
type Stream struct {
	Info StreamInfo

	relayName string
	conn      net.Conn
	source    silenceReader
	frames    frameReader
	stopWatch func() bool
}

// OpenStream opens a stream, which lasts until Close or until ctx is done. It blocks while the
// relay creates the slot. A refusal is an *Error.
func (c *Client) OpenStream(ctx context.Context, request StreamRequest) (*Stream, error) {
	return c.openStream(ctx, PathStream, request)
}

// OpenLog opens a stream of the unfiltered change log, which only the operator may read. The first
// buffer is a Schema message with the complete state at after. An after of 0 selects the floor.
func (c *Client) OpenLog(ctx context.Context, after pg.LSN) (*Stream, error) {
	return c.openStream(ctx, PathLog, LogRequest{After: after})
}

func (c *Client) openStream(ctx context.Context, path string, request any) (*Stream, error) {
	httpRequest, err := c.newRequest(ctx, http.MethodPost, path, request)
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Connection", "Upgrade")
	httpRequest.Header.Set("Upgrade", upgradeToken)
	conn, err := c.dial(ctx, "tcp", c.relay.Address)
	if err != nil {
		return nil, wrapError(c.relay.Name, err)
	}
	stream := &Stream{relayName: c.relay.Name, conn: conn, stopWatch: context.AfterFunc(ctx, func() { _ = conn.Close() })}
	if err := stream.upgradeConnection(httpRequest); err != nil {
		stream.Close()
		return nil, wrapError(c.relay.Name, err)
	}
	return stream, nil
}

func (s *Stream) upgradeConnection(request *http.Request) error {
	if err := s.conn.SetWriteDeadline(time.Now().Add(dialTimeout)); err != nil {
		return err
	}
	if err := request.Write(s.conn); err != nil {
		return err
	}
	sentAt := time.Now()
	s.source.conn = s.conn
	reader := bufio.NewReaderSize(&s.source, 32<<10)
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusSwitchingProtocols {
		return readRefusal(response)
	}
	s.source.roundTripTime = time.Since(sentAt)
	s.frames.source = reader
	payload, err := s.receivePayload(frameInfo)
	if err != nil {
		return err
	}
	err = json.Unmarshal(payload, &s.Info)
	s.source.keepaliveDelay = s.Info.KeepaliveDelay
	return err
}

// Receive returns the next whole messages in a new buffer. A refusal is an *Error.
func (s *Stream) Receive() ([]byte, error) {
	messages, err := s.receivePayload(frameData)
	return messages, wrapError(s.relayName, err)
}

func (s *Stream) receivePayload(expected frameKind) ([]byte, error) {
	kind, payload, err := s.frames.readPayload()
	switch {
	case err != nil:
		return nil, err
	case kind == expected:
		return payload, nil
	case kind == frameError:
		if refusal := parseRefusal(payload); refusal != nil {
			return nil, refusal
		}
	}
	return nil, fmt.Errorf("read frame: expected kind %d, actual %d: %w", expected, kind, codec.ErrMalformed)
}

// Close ends the stream.
func (s *Stream) Close() {
	s.stopWatch()
	_ = s.conn.Close()
}
