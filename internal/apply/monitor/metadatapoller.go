package monitor

import (
	"context"
	"errors"
	"reflect"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/cycle"
	"pgfanout/internal/apply/idle"
	"pgfanout/internal/apply/sequences"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

const (
	minFollowInterval = time.Second
	// followPauseFactor keeps the work for many tables at a small share of the time.
	followPauseFactor = 20
	maxFollowInterval = time.Minute
)

// metadataPoller copies from the publisher what is not in the stream: the values of sequences, and the origins
// by which package cycle detects a cycle. Its connection also serves the FillfactorAdjuster, and listens for waiting applications.
type metadataPoller struct {
	*connection.Connector
	relay       *status.RelayClient
	Conn        *pgx.Conn
	failures    *task.FailureLog
	fillfactors *FillfactorAdjuster
	cycles      *cycle.Detector
	waiterTime  time.Time // of the last announceWaiter
	// followedValues has the publisher's values to which the sequences have last been advanced.
	followedValues []protocol.SequenceValue
}

// OpenMetadataPoller fails if the subscription is known to close a cycle.
func OpenMetadataPoller(c *connection.Connector, relay *status.RelayClient, cycles *cycle.Detector, fillfactors *FillfactorAdjuster, isCopying bool) (*metadataPoller, error) {
	utf8Connector := *c
	utf8Connector.Encoding = "UTF8"
	conn, err := utf8Connector.JoinSession("SET lock_timeout = '100ms'; SET synchronous_commit = local; " + listenSQL)
	if err != nil {
		return nil, err
	}
	f := &metadataPoller{Connector: c, relay: relay, Conn: conn, cycles: cycles, failures: task.NewFailureLog(fillfactors.logger, "maintain the sequences and fillfactors")}
	f.fillfactors = fillfactors
	if err := f.checkCycle(); err != nil {
		sqlconn.Close(conn)
		return nil, err
	}
	// A session that stops or copies can end before the first interval of FollowPublisher.
	if isCopying || !c.Activity.IsPruningBlocked.Load() {
		f.failures.Record(f.adjustFillfactors(isCopying))
	}
	return f, nil
}

func (f *metadataPoller) FollowPublisher(isCopying func() bool) error {
	defer sqlconn.Close(f.Conn)
	var previousDuration time.Duration
	var cursor idle.Cursor
	for interval := minFollowInterval; ; {
		if err := f.serveWaiters(interval); err != nil || f.Ctx.Err() != nil {
			return err
		}
		if !f.relay.Status.Idle.TakeChange(&cursor) && !f.haveSequencesChanged() {
			continue
		}
		start := time.Now()
		if err := f.checkCycle(); err != nil {
			return err
		}
		if err := errors.Join(f.adjustFillfactors(isCopying()), f.advanceSequences()); err != nil && f.Ctx.Err() == nil {
			f.failures.Record(err)
			cursor = idle.Cursor{}
		}
		// A single long round has awaited the relay or a server; many tables make every round long.
		duration := time.Since(start)
		interval = min(max(f.relay.Status.ScaleInterval(minFollowInterval), followPauseFactor*min(duration, previousDuration)), maxFollowInterval)
		previousDuration = duration
	}
}

func (f *metadataPoller) checkCycle() error {
	ctx, cancel := context.WithTimeout(f.Ctx, connection.ControlTimeout)
	defer cancel()
	if isPossible, err := cycle.IsPossible(ctx, f.Conn); err != nil {
		return err
	} else if !isPossible {
		return f.cycles.SetRoute(cycle.Route{})
	}
	tables, err := f.relay.GetClient().GetOrigins(ctx, f.Subscription.Name)
	if err != nil {
		return nil //nolint:nilerr // the change log must be applied while the publisher is down, when no row can circulate
	}
	route, err := cycle.FindRoute(ctx, f.Conn, tables)
	if err == nil {
		err = route.RequireAccepted(ctx, f.Conn, tables)
	}
	if err != nil {
		return errors.Join(err, f.Store.ID.RecordOrigins(ctx, f.Conn, nil))
	}
	return errors.Join(f.cycles.SetRoute(route), f.Store.ID.RecordOrigins(ctx, f.Conn, tables))
}

// ProbeCycle returns when the received messages may be applied.
func (f *metadataPoller) ProbeCycle(messages []byte) error {
	delay, err := f.cycles.ObserveMessages(messages, time.Now())
	if err != nil || delay == 0 {
		return err
	}
	return task.Sleep(f.Ctx, delay)
}

func (f *metadataPoller) adjustFillfactors(isCopying bool) error {
	ctx, cancel := context.WithTimeout(f.Ctx, connection.ControlTimeout)
	defer cancel()
	if isCopying {
		f.fillfactors.cancelRestoreDelay() // the copied rows would take ten times their space
	}
	mayLower := !isCopying && f.Activity.IsPruningBlocked.Load() && f.Subscription.GetSchemaChanges() != config.SchemaChangesNone
	if err := f.fillfactors.adjustTables(ctx, f.Conn, mayLower, f.Activity.Hints.NeedsBits.Load(), time.Now()); !sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		return err
	}
	return nil // a VACUUM holds the lock
}

func (f *metadataPoller) advanceSequences() error {
	ctx, cancel := context.WithTimeout(f.Ctx, connection.ControlTimeout)
	defer cancel()
	f.followedValues = nil
	columns, err := sequences.ListColumns(ctx, f.Conn, f.Store.ID)
	if len(columns) == 0 {
		return err
	}
	if f.followedValues, err = f.relay.GetClient().GetSequences(ctx, f.Subscription.Name); err != nil {
		return err
	}
	return sequences.FollowPublisher(ctx, f.Conn, columns, f.followedValues)
}

// haveSequencesChanged asks the relay, because most calls of nextval write no WAL.
func (f *metadataPoller) haveSequencesChanged() bool {
	if len(f.followedValues) == 0 {
		return false
	}
	values, err := f.relay.GetClient().GetSequences(f.Ctx, f.Subscription.Name)
	return err != nil || !reflect.DeepEqual(values, f.followedValues)
}
