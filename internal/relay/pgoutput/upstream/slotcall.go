package upstream

import (
	"context"
	"encoding/json"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/pgoutput/wire"
)

// SlotCallHandler performs a call of one of the consumer's SQL functions for slots, and returns its result.
type SlotCallHandler func(publisher.SlotCall) (pg.LSN, error)

// slotCallState is the relay's side of the last publisher.SlotCall, until the session is ready for a query.
type slotCallState struct {
	id         string
	err        error
	answerConn *pgx.Conn // nil if the call has been canceled instead of answered
}

// HandleSlotCalls makes Proxy and ForwardQuery call handle. ctx is that of the whole session.
func (s *Session) HandleSlotCalls(ctx context.Context, target Target, handle SlotCallHandler) {
	s.answerCall = func(call publisher.SlotCall) {
		s.finishSlotCall()
		s.slotCall.id = call.ID
		conn, err := target.ConnectInternally(ctx, "pgfanout slot function")
		if err == nil {
			var lsn pg.LSN
			lsn, s.slotCall.err = handle(call)
			answer := lsn.String()
			if s.slotCall.err != nil {
				answer = wire.NewResponse(wire.SeverityError, s.slotCall.err).Code
			}
			if _, err = conn.Exec(ctx, "SELECT pg_catalog.set_config('application_name', $1, false)", call.ID+" "+answer); err == nil {
				s.slotCall.answerConn = conn
				return
			}
			sqlconn.Close(conn)
		}
		s.slotCall.err = wire.NewError(wire.CodeSystemError, "the relay cannot answer %s on another connection of the consumer's role: %v", call.Function, err)
		if s.Cancel(ctx) != nil {
			s.Interrupt()
		}
	}
}

// interceptMessage returns what the client receives for a message of the server, which may be nil.
func (s *Session) interceptMessage(message pgproto3.BackendMessage) pgproto3.BackendMessage {
	switch received := message.(type) {
	case *pgproto3.NoticeResponse:
		var call publisher.SlotCall
		if received.Code == publisher.SlotCallCode && s.answerCall != nil && json.Unmarshal([]byte(received.Message), &call) == nil {
			s.answerCall(call)
			return nil
		}
	case *pgproto3.ErrorResponse:
		if call := s.slotCall; call.err != nil && (received.Message == call.id || call.answerConn == nil && received.Code == wire.CodeQueryCanceled) {
			return wire.NewResponse(wire.SeverityError, call.err)
		}
	case *pgproto3.ReadyForQuery:
		s.finishSlotCall()
	}
	return message
}

func (s *Session) finishSlotCall() {
	if s.slotCall.answerConn != nil {
		sqlconn.Close(s.slotCall.answerConn)
	}
	s.slotCall = slotCallState{}
}
