package pgoutput

import (
	"context"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/pgoutput/command"
	"pgfanout/internal/relay/pgoutput/slots"
	"pgfanout/internal/relay/pgoutput/wire"
)

// runSlotCall performs a SQL function for slots. The client can forge call, which names only a slot of its own.
func (s *session) runSlotCall(sessionCtx context.Context, call publisher.SlotCall) (result pg.LSN, err error) {
	err = s.runCancelable(sessionCtx, func(ctx context.Context) (err error) {
		if err := command.CheckSlotName(call.Slot); err != nil {
			return err
		}
		switch call.Function {
		case publisher.FunctionCreateSlot:
			if err := command.CheckPlugin(call.Plugin); err != nil {
				return err
			}
			created, err := s.createSlot(ctx, command.CreateSlot{Slot: call.Slot, IsTemporary: call.IsTemporary, IsTwoPhase: call.IsTwoPhase, Snapshot: command.SnapshotNothing})
			result = created.ConsistentLSN
			return err
		case publisher.FunctionDropSlot:
			return s.dropSlot(ctx, command.DropSlot{Slot: call.Slot})
		case publisher.FunctionAdvanceSlot:
			result, err = s.advanceSlot(ctx, call)
			return err
		default:
			return wire.NewError(sqlconn.CodeFeatureNotSupported, "function %.63q is not supported by a pgfanout relay", call.Function)
		}
	})
	if err != nil {
		s.server.logCommandFailure(sessionCtx, s.consumer, err)
	}
	return result, err
}

// advanceSlot returns the new confirmed position, which is at most the end of the publisher's WAL.
func (s *session) advanceSlot(ctx context.Context, call publisher.SlotCall) (pg.LSN, error) {
	lsn, parseErr := pg.ParseLSN(call.LSN)
	if parseErr != nil || lsn == 0 {
		return 0, wire.NewError(sqlconn.CodeInvalidParameterValue, "invalid target WAL LSN %.20q", call.LSN)
	}
	log, err := s.getLog()
	if err == nil && lsn > log.GetEnd().LSN {
		err = s.server.Relay.Synchronize(ctx, log)
		lsn = min(lsn, log.GetEnd().LSN)
	}
	if err != nil {
		return 0, err
	}
	return lsn, s.useSlot(ctx, call.Slot, func(lease *slots.Lease) error { return lease.Advance(ctx, log, lsn) })
}
