package pgoutput

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/relay/pgoutput/changestream"
	"pgfanout/internal/relay/pgoutput/message"
	"pgfanout/internal/relay/pgoutput/slots"
	"pgfanout/internal/relay/pgoutput/wire"
)

const (
	// keepaliveInterval is the time after which a client learns that the stream has passed transactions outside its slice.
	keepaliveInterval = 100 * time.Millisecond
	// replyInterval is the time without feedback after which each further interval requests a reply.
	replyInterval = 10 * time.Second
	// feedbackTimeout ends the stream of a silent client. It equals the default of wal_sender_timeout.
	feedbackTimeout = time.Minute
)

// errStreamFinished is the cause of the end of a stream whose client has sent CopyDone.
var errStreamFinished = errors.New("the client has finished the stream")

// sender is a session in the CopyBoth state. It implements changestream.Client.
type sender struct {
	*session
	slotName string
	progress *slots.Stream

	ctx context.Context // ends with the stream
	// replyRequests passes a client's request to the goroutine that sends keepalives, which may wait for the client.
	replyRequests chan struct{}

	writeMutex sync.Mutex // guards the socket's output, isOutputBroken, and the fields below
	sentLSN    pg.LSN
	// announcedLSN is the position in the last keepalive.
	announcedLSN pg.LSN
}

// runStream returns nil after the client's CopyDone, and has then buffered the server's.
func (s *sender) runStream(commandCtx context.Context, options changestream.Options) error {
	s.conn.Send(&pgproto3.CopyBothResponse{})
	// pg_recvlogical confirms its start position only if a keepalive precedes the first transaction.
	if err := cmp.Or(s.flushMessages(), s.sendKeepalive(true, false)); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(commandCtx)
	s.ctx, s.replyRequests = ctx, make(chan struct{}, 1)
	feedbackEvents := make(chan struct{}, 1)
	var goroutines sync.WaitGroup
	goroutines.Go(func() { stop(s.receiveFeedback(feedbackEvents)) })
	goroutines.Go(func() { stop(s.sendKeepalives(feedbackEvents)) })
	stop(changestream.Run(ctx, options, s))
	err := context.Cause(ctx)
	if !errors.Is(err, errStreamFinished) {
		_ = s.conn.Socket.SetWriteDeadline(time.Now().Add(endTimeout)) // a keepalive may wait for the client
	}
	if goroutines.Wait(); !errors.Is(err, errStreamFinished) {
		return err
	}
	s.conn.Send(&pgproto3.CopyDone{})
	return nil
}

func signalEvent(events chan<- struct{}) {
	select {
	case events <- struct{}{}:
	default:
	}
}

// receiveFeedback ends the session after an error, because the stream may be waiting for the client.
func (s *sender) receiveFeedback(feedbackEvents chan<- struct{}) (err error) {
	timeout := time.NewTimer(feedbackTimeout)
	defer timeout.Stop()
	for err == nil {
		select {
		case <-s.ctx.Done():
			return nil
		case <-timeout.C:
			err = wire.NewError(wire.CodeConnectionFailure, "the client has sent no standby status update for %s", feedbackTimeout)
		case received := <-s.messages:
			timeout.Reset(feedbackTimeout)
			signalEvent(feedbackEvents)
			if _, isDone := received.(*pgproto3.CopyDone); isDone {
				return errStreamFinished
			}
			err = s.processFeedback(received)
		}
	}
	s.end(err)
	return err
}

func (s *sender) processFeedback(received pgproto3.FrontendMessage) error {
	data, isData := received.(*pgproto3.CopyData)
	if !isData {
		return wire.NewError(wire.CodeProtocolViolation, "expected CopyData or CopyDone during a stream, actual %T", received)
	}
	feedback, err := message.ParseFeedback(data.Data)
	if s.progress.Confirm(feedback.FlushedLSN, feedback.AppliedLSN); feedback.RequestsReply {
		signalEvent(s.replyRequests)
	}
	return err
}

// sendKeepalives also ends the stream once another relay would serve it better.
func (s *sender) sendKeepalives(feedbackEvents <-chan struct{}) error {
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	replyTimer := time.NewTimer(replyInterval)
	defer replyTimer.Stop()
	var err error
	for err == nil {
		select {
		case <-s.ctx.Done():
			return nil
		case <-feedbackEvents:
			replyTimer.Reset(replyInterval)
		case <-replyTimer.C:
			replyTimer.Reset(replyInterval)
			err = s.sendKeepalive(true, true)
		case <-s.replyRequests:
			err = s.sendKeepalive(true, false)
		case <-ticker.C:
			if err := s.server.Relay.CheckPreferred(s.slotName); err != nil {
				return s.server.newUnavailableError(err)
			}
			err = s.sendKeepalive(false, false)
		}
	}
	return err
}

// sendKeepalive does nothing if the position is unchanged, unless isRequired.
func (s *sender) sendKeepalive(isRequired, requestsReply bool) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.announcedLSN == s.sentLSN && !isRequired {
		return nil
	}
	s.announcedLSN = s.sentLSN
	_, err := s.conn.Socket.Write(message.AppendKeepalive(nil, s.sentLSN, time.Now(), requestsReply))
	return s.checkWrite(err)
}

func (s *sender) checkWrite(err error) error {
	if err == nil && !s.isOutputBroken {
		return nil
	}
	s.isOutputBroken = true
	return errClientLeft
}

// SendMessages implements changestream.Client.
func (s *sender) SendMessages(messages io.Reader, progress changestream.Progress) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.ctx.Err(); err != nil {
		return err
	}
	s.progress.RecordProgress(progress)
	s.sentLSN = progress.SentLSN
	_, err := io.Copy(s.conn.Socket, messages)
	return s.checkWrite(err)
}

// SendWarning implements changestream.Client.
func (s *sender) SendWarning(cause error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.conn.Send((*pgproto3.NoticeResponse)(wire.NewResponse(wire.SeverityWarning, wire.NewError(sqlconn.CodeUndefinedObject, "%v", cause))))
	return s.flushMessages()
}

// SetPrepareRefused implements changestream.Client.
func (s *sender) SetPrepareRefused(prepareLSN pg.LSN, isRefused bool) error {
	return s.progress.SetPrepareRefused(s.ctx, prepareLSN, isRefused)
}

// EnterTimeline implements changestream.Client.
func (s *sender) EnterTimeline(timeline pg.TimelineID) error {
	return s.progress.EnterTimeline(s.ctx, timeline)
}
