package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
)

// snapshotTimeout limits the steps of a copy up to its snapshot and position.
const snapshotTimeout = 20 * time.Second

// postponedError reports a copy that has sent nothing and may succeed later without an operator.
type postponedError struct{ cause string }

func (e *postponedError) Error() string { return "the copy cannot start yet: " + e.cause }

// newBlockedError returns a refusal for a cause whose text is in the server encoding.
func (s *session) newBlockedError(cause error) error {
	decodeText := func(text string) string { return datum.DecodeText(s.Log.GetState(), text) }
	return protocol.NewBlockedError(failure.FromError(cause, failure.CodeUnclassified).ConvertText(decodeText), "NAME")
}

// classifyStartError classifies an error that occurs before a copy has sent anything. The result
// does not wrap a *ReadError or *GapError, because a later horizon avoids that part of the log.
func (s *session) classifyStartError(err error) error {
	s.reportCorruption(err)
	if _, isRefusal := errors.AsType[*protocol.Error](err); isRefusal || err == nil {
		return err
	}
	if sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		return s.newBlockedError(fmt.Errorf(
			"%w; on the publisher, grant the relay's role SELECT on the table and USAGE on its schema, and BYPASSRLS if the table has row security", err))
	}
	return &postponedError{cause: datum.DecodeText(s.Log.GetState(), err.Error())}
}

// snapshot is a transaction on the publisher that has locked the tables to copy.
type snapshot struct {
	conn    *pgx.Conn
	xids    pg.Snapshot
	locked  []publication.Target
	horizon pg.LSN
	end     pg.Position // every commit that the snapshot contains is at or below it
}

// takeSnapshot performs steps 1 and 2. The caller closes the connection.
func (s *session) takeSnapshot(ctx context.Context) (*snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	host, err := s.Relay.GetPrimary()
	if err != nil {
		return nil, err
	}
	taken := &snapshot{}
	if taken.conn, err = host.ConnectForCopy(ctx, s.Log.GetState().Database); err != nil {
		return nil, err
	}
	if err := s.fillSnapshot(ctx, taken); err != nil {
		sqlconn.Close(taken.conn)
		return nil, err
	}
	return taken, nil
}

func (s *session) fillSnapshot(ctx context.Context, taken *snapshot) error {
	findings, err := publisher.Check(ctx, taken.conn)
	if err != nil {
		return err
	}
	if len(findings) > 0 {
		return s.newBlockedError(findings[0])
	}
	start, err := s.waitForPublisher(ctx, taken.conn)
	if err != nil {
		return err
	}
	if taken.locked, err = s.resolveTargets(s.Log.GetState()); err != nil {
		return err
	}
	if taken.horizon, err = s.Relay.PinHorizon(ctx, start.Timeline); err != nil {
		return err
	}
	locks := make([]publisher.TableLock, len(taken.locked))
	for index, target := range taken.locked {
		locks[index] = publisher.TableLock{Name: target.Table.Name, IsPartitioned: target.IsPartitioned}
	}
	if taken.xids, err = publisher.BeginSnapshot(ctx, taken.conn, locks); err != nil {
		return err
	}
	taken.end, err = s.waitForPublisher(ctx, taken.conn)
	return err
}

// waitForPublisher returns the end of the log once that holds all WAL that existed at the call.
func (s *session) waitForPublisher(ctx context.Context, conn *pgx.Conn) (pg.Position, error) {
	timeline, lsn, err := publisher.ReadInsertPosition(ctx, conn)
	if err != nil {
		return pg.Position{}, err
	}
	if err := s.Relay.FlushWAL(ctx); err != nil {
		return pg.Position{}, err
	}
	if err := s.Log.WaitForLSN(ctx, lsn); err != nil {
		return pg.Position{}, fmt.Errorf("wait for the change log to reach the publisher's LSN %s: %w", lsn, err)
	}
	end := s.Log.GetEnd()
	if end.Timeline != timeline {
		return pg.Position{}, fmt.Errorf("the change log is on timeline %d, but the publisher is on timeline %d", end.Timeline, timeline)
	}
	return end, nil
}

// resolveTargets returns the targets to copy under state.
func (s *session) resolveTargets(state *schema.State) ([]publication.Target, error) {
	targets, err := publication.ResolveSlice(state, s.Publications)
	if s.Position != 0 {
		excluded := s.filter.GetExcluded()
		targets = slices.DeleteFunc(targets, func(target publication.Target) bool { return !slices.Contains(excluded, target.Table.Name) })
	}
	for index := 0; err == nil && index < len(targets); index++ {
		err = targets[index].Check()
	}
	if err != nil {
		return nil, s.newBlockedError(err)
	}
	return targets, nil
}

// hasSameTables reports whether two targets read the same tables of the publisher.
func hasSameTables(a, b publication.Target) bool {
	return a.Table.OID == b.Table.OID && a.Table.Name == b.Table.Name &&
		slices.EqualFunc(a.Sources, b.Sources, func(a, b publication.Source) bool { return a.Table.OID == b.Table.OID })
}
