package pgoutput

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/pgoutput/command"
	"pgfanout/internal/relay/pgoutput/slots"
	"pgfanout/internal/relay/pgoutput/upstream"
	"pgfanout/internal/relay/pgoutput/wire"
)

const (
	// connectTimeout limits the connection to the publisher.
	connectTimeout = 10 * time.Second
	// endTimeout is the time for which a session that must end may still write to its client.
	endTimeout = time.Second
)

// session is an authenticated connection.
type session struct {
	ctx           context.Context // ends with the session
	server        *Server
	conn          *wire.Conn
	consumer      *config.Consumer
	key           pgproto3.BackendKeyData
	settings      map[string]string // of the startup message
	databaseName  string
	isReplication bool

	// end, cancelCommand and upstream are used by other goroutines too.
	end           context.CancelCauseFunc
	cancelCommand atomic.Pointer[context.CancelCauseFunc]
	// upstream is nil from the start of a stream until the next SQL query, so that a stream occupies no backend.
	upstream atomic.Pointer[upstream.Session]

	// messages delivers what the client sends on a replication connection. A stream takes it over.
	messages        chan pgproto3.FrontendMessage
	snapshotConn    *pgx.Conn // holds an exported snapshot until the next command; may be nil
	temporaryLeases map[string]*slots.Lease
	// isOutputBroken is true if the client may have received a part of a message, so that no error can follow.
	isOutputBroken bool
}

// errClientLeft ends a session without an error.
var errClientLeft = errors.New("the client has disconnected")

// serveSession returns the fatal error for the client, or nil.
func (s *Server) serveSession(serverCtx context.Context, conn *wire.Conn, consumer *config.Consumer, parameters map[string]string) error {
	ctx, end := context.WithCancelCause(context.WithoutCancel(serverCtx))
	defer end(nil)
	defer context.AfterFunc(serverCtx, func() { end(wire.NewError(wire.CodeAdministratorRequest, "relay %s is stopping", s.Settings.Name)) })()
	current := &session{ctx: ctx, server: s, conn: conn, consumer: consumer, end: end, temporaryLeases: map[string]*slots.Lease{}}
	if err := s.addSession(current); err != nil {
		return wire.NewError(sqlconn.CodeTooManyConnections, "%v", err)
	}
	defer s.removeSession(current)
	defer current.releaseResources(ctx)
	interrupted := make(chan struct{})
	context.AfterFunc(ctx, func() { current.interruptIO(); close(interrupted) })
	err := current.finishLogin(ctx, parameters)
	switch {
	case err != nil:
	case current.isReplication:
		err = current.serveCommands(ctx)
	default:
		current.isOutputBroken = true
		current.upstream.Load().Proxy(conn.Input, conn.Socket)
		err = errClientLeft
	}
	end(err)
	<-interrupted
	if err = context.Cause(ctx); current.isOutputBroken {
		_ = conn.Socket.Close()
	}
	if errors.Is(err, errClientLeft) {
		return nil
	}
	return err
}

// interruptIO ends the calls that wait for the client or for a query.
func (s *session) interruptIO() {
	_ = s.conn.Socket.SetReadDeadline(time.Now())
	_ = s.conn.Socket.SetWriteDeadline(time.Now().Add(endTimeout))
	if current := s.upstream.Load(); current != nil {
		current.Interrupt()
	}
}

func (s *session) releaseResources(ctx context.Context) {
	s.releaseSnapshot()
	s.closeUpstream()
	for _, lease := range s.temporaryLeases {
		if err := lease.Release(ctx); err != nil {
			s.server.Logger.Debug("a temporary slot remains until the publisher is reached", "error", err)
		}
	}
}

func (s *session) releaseSnapshot() {
	if s.snapshotConn != nil {
		sqlconn.Close(s.snapshotConn)
		s.snapshotConn = nil
	}
}

func (s *session) closeUpstream() {
	if current := s.upstream.Swap(nil); current != nil {
		current.Close()
	}
}

func (s *session) getTarget() (upstream.Target, error) {
	primary, err := s.server.Relay.GetPrimary()
	if err != nil {
		return upstream.Target{}, s.server.newUnavailableError(err)
	}
	return upstream.Target{DSN: s.consumer.DSN, Address: primary.Host.String(), Status: primary.Status}, nil
}

func (s *session) connectUpstream(sessionCtx context.Context) (*upstream.Session, error) {
	if current := s.upstream.Load(); current != nil {
		return current, nil
	}
	target, err := s.getTarget()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(sessionCtx, connectTimeout)
	defer cancel()
	opened, err := target.Connect(ctx, s.settings)
	if err != nil {
		return nil, s.server.convertConnectError(err)
	}
	s.upstream.Store(opened)
	if err := sessionCtx.Err(); err != nil { // interruptIO may have missed the connection
		return nil, err
	}
	opened.HandleSlotCalls(s.ctx, target, func(call publisher.SlotCall) (pg.LSN, error) { return s.runSlotCall(s.ctx, call) })
	return opened, s.addSlotView(ctx, opened)
}

// addSlotView makes the unqualified names of pg_replication_slots and of the functions for slots denote the consumer's slots.
// A relay that may not create these still serves the clients that do not need them.
func (s *session) addSlotView(ctx context.Context, opened *upstream.Session) error {
	err := s.server.Relay.CreateSlotView(ctx)
	if errors.Is(err, publisher.ErrConsumerSchema) {
		s.server.logFailure(ctx, "consumer "+s.consumer.Name, err)
		return nil
	}
	if err == nil {
		_, err = opened.QueryValue(fmt.Sprintf(`SELECT pg_catalog.set_config('%s', %s, false), pg_catalog.set_config('search_path',
			pg_catalog.concat_ws(', ', '%s, pg_catalog', nullif(pg_catalog.current_setting('search_path'), '')), false)`,
			publisher.ConsumerSetting, pg.QuoteLiteral(s.consumer.Name), publisher.ConsumerSchema))
	}
	if err != nil {
		s.closeUpstream()
		return s.server.newUnavailableError(err)
	}
	return nil
}

// cancelQuery performs a cancel request.
func (s *session) cancelQuery(ctx context.Context) {
	if cancel := s.cancelCommand.Load(); cancel != nil {
		(*cancel)(wire.NewError(wire.CodeQueryCanceled, "canceling statement due to user request"))
	} else if current := s.upstream.Load(); current != nil {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		_ = current.Cancel(ctx) // the protocol has no answer
	}
}

func (s *session) getTransactionStatus() byte {
	if current := s.upstream.Load(); current != nil {
		return current.TransactionStatus
	}
	return 'I'
}

func (s *session) sendReady() error {
	s.conn.Send(&pgproto3.ReadyForQuery{TxStatus: s.getTransactionStatus()})
	return s.flushMessages()
}

func (s *session) flushMessages() error {
	if s.conn.Flush() != nil {
		s.isOutputBroken = true
		return errClientLeft
	}
	return nil
}

// receiveMessages reads ahead of the commands, so that a command which waits notices the end of its client.
func (s *session) receiveMessages(ctx context.Context) {
	for {
		message, err := s.conn.ReceiveMessage()
		switch received := message.(type) { // the next read overwrites the message
		case *pgproto3.Query:
			message = new(*received)
		case *pgproto3.CopyData:
			message = &pgproto3.CopyData{Data: append([]byte{}, received.Data...)}
		case *pgproto3.CopyDone:
		case *pgproto3.Terminate:
			err = errClientLeft
		case nil:
			if errors.Is(err, io.ErrUnexpectedEOF) || errors.As(err, new(net.Error)) {
				err = errClientLeft
			} else if sqlconn.GetErrorCode(err) == "" {
				err = wire.NewError(wire.CodeProtocolViolation, "%v", err)
			}
		default:
			err = wire.NewError(wire.CodeProtocolViolation, "a replication connection supports only the simple query protocol: received %T", message)
		}
		if err != nil {
			s.end(err)
			return
		}
		select {
		case s.messages <- message:
		case <-ctx.Done():
			return
		}
	}
}

func (s *session) serveCommands(ctx context.Context) (err error) {
	s.messages = make(chan pgproto3.FrontendMessage)
	receiverDone := make(chan struct{})
	go func() { s.receiveMessages(ctx); close(receiverDone) }()
	for err == nil {
		select {
		case message := <-s.messages:
			// The protocol permits CopyData and CopyDone after the end of a stream.
			if query, isQuery := message.(*pgproto3.Query); isQuery {
				err = s.runQuery(ctx, query.String)
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	s.end(err)
	<-receiverDone
	return err
}

// runQuery returns an error only if the session must end.
func (s *session) runQuery(ctx context.Context, query string) error {
	s.releaseSnapshot()
	parsed, err := command.Parse(query)
	if sql, isSQL := parsed.(command.SQL); isSQL {
		err = s.forwardQuery(ctx, sql.Text)
	} else if err == nil {
		err = s.runCommand(ctx, parsed)
	}
	if ctx.Err() != nil || errors.Is(err, upstream.ErrDisconnected) {
		return errors.Join(err, ctx.Err())
	}
	if err != nil {
		s.server.logCommandFailure(ctx, s.consumer, err)
		s.conn.Send(wire.NewResponse(wire.SeverityError, err))
	}
	return s.sendReady()
}

func (s *session) forwardQuery(ctx context.Context, query string) error {
	current, err := s.connectUpstream(ctx)
	if err == nil {
		err = current.ForwardQuery(query, s.conn.Socket)
		s.isOutputBroken = err != nil
	}
	return err
}
