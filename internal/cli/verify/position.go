package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
)

const (
	pollInterval      = 20 * time.Millisecond
	relayTimeout      = 30 * time.Second
	visibilityTimeout = 10 * time.Second
)

var errInvisibleCommit = errors.New("a commit is in the change log but not yet visible on the publisher, as while it awaits a synchronous standby")

// currentRelay is a relay that follows the session's publisher.
type currentRelay struct {
	*protocol.Status
	relays *relayset.Set // has only this relay
}

// waitForRelay returns the publisher's current position, and a relay that has its WAL up to there.
func (s *session) waitForRelay(ctx context.Context) (lsn pg.LSN, found *currentRelay, err error) {
	host, err := publisher.ReadHostStatus(ctx, s.publisher.Conn)
	if err != nil {
		return 0, nil, err
	}
	if lsn, err = published.ReadCurrentLSN(ctx, s.publisher.Conn); err != nil {
		return 0, nil, err
	}
	task.Poll(ctx, pollInterval, relayTimeout, func() bool {
		statuses, errs := s.Relays.GetStatuses(ctx)
		for index, status := range statuses {
			if status != nil && status.Relay.EndLSN >= lsn && status.Relay.OldestActiveLSN != 0 && status.Relay.Incarnation == host.GetIncarnation() {
				found, err = &currentRelay{Status: status, relays: s.Relays.SelectRelay(index)}, nil
				return true
			}
		}
		err = errors.Join(fmt.Errorf("no relay has reached the publisher's position %s", lsn), errors.Join(errs...))
		return !slices.Contains(errs, nil)
	})
	return lsn, found, err
}

func (s *session) explainRefusedPosition(err error) error {
	if protocol.HasCode(err, protocol.CodeRewind) {
		return outdatedError{fmt.Errorf("%w; start the applier, which corrects the position, and run the command again", err)}
	}
	return fmt.Errorf("no relay confirms the subscriber's position: %w; see `pgfanout status %s`", err, s.Subscription.Name)
}

// checkPublications refuses a configuration whose publications differ from those of the slot.
func (s *session) checkPublications(status *protocol.Status) error {
	for _, slot := range status.Slots {
		if slot.Name == s.Subscription.Name {
			return slot.CheckPublications(s.Subscription.Publications)
		}
	}
	return fmt.Errorf("relay %s has no slot %q", status.Relay.Name, s.Subscription.Name)
}

// waitForVisibility returns when every new snapshot of the publisher has all commits up to lsn. A subscriber
// can receive a commit earlier. hasWaited tells that one was invisible at the time of the call.
func (s *session) waitForVisibility(ctx context.Context, relay *protocol.RelayStatus, lsn pg.LSN) (hasWaited bool, err error) {
	selected := relayset.LogRange{StartLSN: max(relay.OldestActiveLSN, relay.FloorLSN, s.visibleLSN), EndLSN: lsn}
	if selected.StartLSN >= lsn {
		return false, nil
	}
	snapshot, err := s.readSnapshot(ctx)
	if err != nil {
		return false, err
	}
	var xids []pg.XID
	err = s.Relays.ReadLog(ctx, selected, func(reader *logreader.Reader, message entry.Message) error {
		header := &reader.Header
		isCommit := header.Kind == entry.Commit || header.Kind == entry.CommitPrepared
		if message.GetKind() == entry.MessageBegin && isCommit && header.EndLSN <= lsn && !snapshot.HasEnded(header.XID) {
			xids = append(xids, header.XID)
		}
		return nil
	})
	if hasWaited = len(xids) > 0; hasWaited && err == nil {
		task.Poll(ctx, pollInterval, visibilityTimeout, func() bool {
			if snapshot, err = s.readSnapshot(ctx); err == nil {
				xids = slices.DeleteFunc(xids, snapshot.HasEnded)
			}
			return err != nil || len(xids) == 0
		})
	}
	if err != nil {
		return hasWaited, err
	}
	if len(xids) > 0 {
		return true, fmt.Errorf("%w: transaction %d; run the command again when it has ended", errInvisibleCommit, xids[0])
	}
	s.visibleLSN = lsn
	return hasWaited, nil
}

func (s *session) readSnapshot(ctx context.Context) (pg.Snapshot, error) {
	var text string
	if err := s.publisher.Conn.QueryRow(ctx, "SELECT pg_current_snapshot()::text").Scan(&text); err != nil {
		return pg.Snapshot{}, err
	}
	return pg.ParseSnapshot(text)
}
