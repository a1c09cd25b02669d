package pgoutput

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/changelog"
	"pgfanout/internal/config"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/pgoutput/command"
	"pgfanout/internal/relay/pgoutput/slots"
	"pgfanout/internal/relay/pgoutput/snapshot"
	"pgfanout/internal/relay/pgoutput/wire"
)

const (
	// oldestActiveTimeout covers the two samples that a new relay needs to find its oldest active LSN.
	oldestActiveTimeout  = 5 * time.Second
	oldestActiveInterval = 50 * time.Millisecond
)

// logCommandFailure omits the absence of a slot, which built-in subscribers cause routinely.
func (s *Server) logCommandFailure(ctx context.Context, consumer *config.Consumer, err error) {
	if !sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedObject) {
		s.logFailure(ctx, "consumer "+consumer.Name, err)
	}
}

// runCommand runs a replication command.
func (s *session) runCommand(sessionCtx context.Context, parsed command.Command) error {
	if s.getTransactionStatus() == 'E' {
		return wire.NewError(wire.CodeFailedTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	}
	return s.runCancelable(sessionCtx, func(ctx context.Context) (err error) {
		switch parsed := parsed.(type) {
		case command.IdentifySystem:
			err = s.identifySystem()
		case command.CreateSlot:
			var created snapshot.Snapshot
			if created, err = s.createSlot(ctx, parsed); err == nil {
				s.sendCreatedSlot(parsed.Slot, created)
			}
		case command.AlterSlot:
			err = s.alterSlot(ctx, parsed)
		case command.DropSlot:
			if err = s.dropSlot(ctx, parsed); err == nil {
				s.conn.SendCompletion("DROP_REPLICATION_SLOT")
			}
		case command.StartReplication:
			err = s.startReplication(ctx, parsed)
		}
		return err
	})
}

// runCancelable calls run with a context that a cancel request ends.
func (s *session) runCancelable(sessionCtx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(sessionCtx)
	defer cancel(nil)
	s.cancelCommand.Store(&cancel)
	defer s.cancelCommand.Store(nil)
	err := run(ctx)
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (s *session) getLog() (*changelog.Log, error) {
	log, err := s.server.Relay.GetCurrentLog()
	if err != nil {
		return nil, s.server.newUnavailableError(err)
	}
	return log, nil
}

func (s *session) identifySystem() error {
	log, err := s.getLog()
	if err != nil {
		return err
	}
	end := log.GetEnd()
	s.conn.SendRow(
		wire.Column{Name: "systemid", Type: datum.TextOID, Value: fmt.Sprint(uint64(end.SystemID))},
		wire.Column{Name: "timeline", Type: datum.Int8OID, Value: fmt.Sprint(end.Timeline)},
		wire.Column{Name: "xlogpos", Type: datum.TextOID, Value: end.LSN.String()},
		wire.Column{Name: "dbname", Type: datum.TextOID, Value: s.databaseName})
	s.conn.SendCompletion("IDENTIFY_SYSTEM")
	return nil
}

func (s *session) newLeaseRequest(slotName string) slots.Request {
	return slots.Request{Name: slot.JoinConsumerSlotName(s.consumer.Name, slotName), Revoke: s.end}
}

// useSlot calls use with the lease of an existing slot.
func (s *session) useSlot(ctx context.Context, slotName string, use func(*slots.Lease) error) error {
	if lease := s.temporaryLeases[slotName]; lease != nil {
		return use(lease)
	}
	lease, err := s.server.slots.Acquire(ctx, s.newLeaseRequest(slotName))
	if err != nil {
		return err
	}
	defer s.releaseLease(ctx, lease)
	return use(lease)
}

// releaseLease only logs an error, because the row then names a holder that has ended, and the maintenance stores its positions.
func (s *session) releaseLease(ctx context.Context, lease *slots.Lease) {
	if err := lease.Release(ctx); err != nil {
		s.server.Logger.Debug("cannot release a slot", "slot", lease.GetSlot().Name, "error", err)
	}
}

func (s *session) alterSlot(ctx context.Context, alter command.AlterSlot) error {
	err := s.useSlot(ctx, alter.Slot, func(lease *slots.Lease) error {
		if alter.IsTwoPhase == nil {
			return nil
		}
		return lease.SetTwoPhase(ctx, *alter.IsTwoPhase)
	})
	if err == nil {
		s.conn.SendCompletion("ALTER_REPLICATION_SLOT")
	}
	return err
}

func (s *session) dropSlot(ctx context.Context, drop command.DropSlot) (err error) {
	lease := s.temporaryLeases[drop.Slot]
	if delete(s.temporaryLeases, drop.Slot); lease == nil {
		request := s.newLeaseRequest(drop.Slot)
		request.ShouldWait = drop.ShouldWait
		lease, err = s.server.slots.Acquire(ctx, request)
	}
	if err == nil {
		err = lease.Drop(ctx)
	}
	if err == nil {
		s.server.Logger.Info("slot dropped", "consumer", s.consumer.Name, "slot", drop.Slot)
	}
	return err
}

// checkSnapshotAction requires the transaction state that PostgreSQL requires.
func (s *session) checkSnapshotAction(action command.SnapshotAction) error {
	isInTransaction := s.getTransactionStatus() == 'T'
	switch {
	case action == command.SnapshotExport && isInTransaction:
		return wire.NewError(wire.CodeActiveTransaction, "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'export') must not be called inside a transaction")
	case action == command.SnapshotUse && !isInTransaction:
		return wire.NewError(wire.CodeNotInRequiredState, "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use') must be called inside a transaction")
	default:
		return nil
	}
}

func (s *session) createSlot(ctx context.Context, create command.CreateSlot) (exported snapshot.Snapshot, err error) {
	log, err := s.getLog()
	if err = errors.Join(s.checkSnapshotAction(create.Snapshot), err); err == nil {
		err = s.waitForAnnotations(ctx, log)
	}
	if err != nil {
		return exported, err
	}
	findRestartLSN := func() (pg.LSN, error) { return s.server.Relay.GetOldestActiveLSN(log) }
	task.Poll(ctx, oldestActiveInterval, oldestActiveTimeout, func() bool { _, err := findRestartLSN(); return err == nil })
	lease, err := s.server.slots.Create(ctx, s.newLeaseRequest(create.Slot), s.consumer, findRestartLSN)
	if err != nil {
		return exported, err
	}
	exported, err = s.takeSnapshot(ctx, log, lease.GetSlot().RestartLSN, create.Snapshot)
	if err == nil {
		err = lease.Activate(ctx, pg.Position{Timeline: log.GetEnd().Timeline, LSN: exported.ConsistentLSN}, create.IsTemporary, create.IsTwoPhase)
	}
	if err != nil || create.Snapshot != command.SnapshotExport {
		s.releaseSnapshot()
		exported.Name = ""
	}
	if err == nil && create.IsTemporary {
		s.temporaryLeases[create.Slot] = lease
	} else {
		s.releaseLease(ctx, lease)
	}
	if err == nil {
		s.server.Logger.Info("slot created", "consumer", s.consumer.Name, "slot", create.Slot, "lsn", exported.ConsistentLSN, "snapshot_attempt_count", exported.AttemptCount)
	}
	return exported, err
}

func (s *session) sendCreatedSlot(slotName string, exported snapshot.Snapshot) {
	s.conn.SendRow(
		wire.Column{Name: "slot_name", Type: datum.TextOID, Value: slotName},
		wire.Column{Name: "consistent_point", Type: datum.TextOID, Value: exported.ConsistentLSN.String()},
		wire.Column{Name: "snapshot_name", Type: datum.TextOID, Value: exported.Name},
		wire.Column{Name: "output_plugin", Type: datum.TextOID, Value: command.Plugin})
	s.conn.SendCompletion("CREATE_REPLICATION_SLOT")
}

// takeSnapshot leaves the snapshot in snapshotConn. A slot without a snapshot needs one too: its client may read the tables
// afterwards, and must then see every commit that the stream lacks.
func (s *session) takeSnapshot(ctx context.Context, log *changelog.Log, oldestActiveLSN pg.LSN, action command.SnapshotAction) (exported snapshot.Snapshot, err error) {
	target, err := s.getTarget()
	if err != nil {
		return exported, err
	}
	if s.snapshotConn, err = target.ConnectInternally(ctx, "pgfanout snapshot"); err != nil {
		return exported, s.server.convertConnectError(err)
	}
	exported, err = s.server.exporter.Export(ctx, s.snapshotConn, snapshot.Source{
		Log: log, OldestActiveLSN: oldestActiveLSN, Synchronize: func(ctx context.Context) error { return s.server.Relay.Synchronize(ctx, log) },
	})
	if err == nil && action == command.SnapshotUse {
		// The server refuses this after the first query of the transaction, or below REPEATABLE READ.
		_, err = s.upstream.Load().QueryValue("SET TRANSACTION SNAPSHOT " + pg.QuoteLiteral(exported.Name))
	}
	return exported, err
}
