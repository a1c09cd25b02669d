package relayset

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
)

// LogRange selects the entries that end after StartLSN, up to the first that reaches EndLSN.
type LogRange struct{ StartLSN, EndLSN pg.LSN }

// Visitor receives a message with the reader that can interpret it.
type Visitor func(*logreader.Reader, entry.Message) error

// States holds the publisher's schema at both ends of a LogRange.
type States struct{ Start, End *schema.State }

var errEndOfRange = errors.New("end of the log range")

// WaitForLog returns when a relay's change log reaches lsn, no relay answers, or timeout has passed.
func (s *Set) WaitForLog(ctx context.Context, lsn pg.LSN, timeout time.Duration) {
	const pollInterval = 50 * time.Millisecond
	task.Poll(ctx, pollInterval, timeout, func() bool {
		statuses, errs := s.GetStatuses(ctx)
		return !slices.Contains(errs, nil) ||
			slices.ContainsFunc(statuses, func(current *protocol.Status) bool { return current != nil && current.Relay.EndLSN >= lsn })
	})
}

// openRange uses a relay that has the whole range, because another one may never receive its end. The reader
// has consumed the message with the state at the start.
func (s *Set) openRange(ctx context.Context, selected LogRange) (stream *protocol.Stream, reader *logreader.Reader, err error) {
	err = s.CallAny(func(client *protocol.Client) error {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		if status.Relay.EndLSN < selected.EndLSN {
			return fmt.Errorf("the change log of relay %s ends at %s, before %s", status.Relay.Name, status.Relay.EndLSN, selected.EndLSN)
		}
		stream, err = client.OpenLog(ctx, selected.StartLSN)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	reader = logreader.New(stream.Receive)
	if _, err := reader.Next(); err != nil {
		stream.Close()
		return nil, nil, err
	}
	return stream, reader, nil
}

func (r LogRange) readMessage(reader *logreader.Reader) (entry.Message, error) {
	if max(r.StartLSN, reader.Header.EndLSN) >= r.EndLSN && !reader.IsInEntry() {
		return nil, errEndOfRange
	}
	return reader.Next()
}

// ReadLog visits every message of a range. It needs the operator's credential.
func (s *Set) ReadLog(ctx context.Context, selected LogRange, visit Visitor) error {
	stream, reader, err := s.openRange(ctx, selected)
	if err != nil {
		return err
	}
	defer stream.Close()
	return visitMessages(reader, selected.readMessage, visit)
}

// ReadSlice is ReadLog for the messages that any applier of the publications, named in UTF-8, would receive.
func (s *Set) ReadSlice(ctx context.Context, publications []string, selected LogRange, visit Visitor) (States, error) {
	return s.ReadSubscription(ctx, &config.Subscription{Publications: publications, RemovedPartitions: config.RemovedPartitionsKeep}, selected, visit)
}

// ReadSubscription is ReadSlice for the applier of one subscription; see publication.ViewState.
func (s *Set) ReadSubscription(ctx context.Context, subscription *config.Subscription, selected LogRange, visit Visitor) (States, error) {
	stream, source, err := s.openRange(ctx, selected)
	if err != nil {
		return States{}, err
	}
	defer stream.Close()
	states := States{Start: source.State}
	filter, err := newFilter(source.State, subscription)
	if err != nil {
		return states, err
	}
	err = visitFiltered(filter, func() (entry.Message, error) {
		message, err := selected.readMessage(source)
		if err == nil && source.Header.Kind == entry.Gap {
			return nil, fmt.Errorf("the publisher's WAL does not describe the changes at %s", source.Header.LSN)
		}
		return message, err
	}, visit)
	states.End = source.State
	return states, err
}

// ReadPrepares is ReadSubscription for the Prepare entries at the ascending lsns, which precede a subscriber's position. Their
// verdicts give the subscriber the rows of the slice at that position, which a copy may have changed since the PREPARE.
func (s *Set) ReadPrepares(ctx context.Context, subscription *config.Subscription, position pg.LSN, lsns []pg.LSN, visit Visitor) error {
	if len(lsns) == 0 {
		return nil
	}
	states, err := s.ReadSubscription(ctx, subscription, LogRange{StartLSN: position, EndLSN: position}, visit)
	if err != nil {
		return err
	}
	filter, err := newFilter(states.Start, subscription)
	if err != nil {
		return err
	}
	selected := LogRange{StartLSN: lsns[0], EndLSN: lsns[len(lsns)-1] + 1}
	stream, source, err := s.openRange(ctx, selected)
	if err != nil {
		return err
	}
	defer stream.Close()
	filter.ReadEarlierState = func(pg.LSN) (*schema.State, error) { return source.State, nil }
	return visitFiltered(filter, func() (entry.Message, error) {
		for {
			message, err := selected.readMessage(source)
			_, isListed := slices.BinarySearch(lsns, source.Header.LSN)
			if err != nil || isListed && source.Header.Kind == entry.Prepare || message.GetKind() == entry.MessageTable {
				return message, err
			}
		}
	}, visit)
}

// ListUnresolved returns the ascending LSNs of the Prepare entries that are in a range without their verdicts.
func (s *Set) ListUnresolved(ctx context.Context, selected LogRange) ([]pg.LSN, error) {
	isUnresolved := map[pg.LSN]bool{}
	err := s.ReadLog(ctx, selected, func(reader *logreader.Reader, message entry.Message) error {
		switch header := &reader.Header; {
		case message.GetKind() != entry.MessageBegin || header.EndLSN > selected.EndLSN:
		case header.Kind == entry.Prepare:
			isUnresolved[header.LSN] = true
		case header.IsVerdict():
			delete(isUnresolved, header.PrepareLSN)
		}
		return nil
	})
	return slices.Sorted(maps.Keys(isUnresolved)), err
}

func newFilter(state *schema.State, subscription *config.Subscription) (*publication.Filter, error) {
	names, err := publication.EncodeNames(state, subscription.Publications)
	if err != nil {
		return nil, err
	}
	return publication.NewFilter(names, publication.ViewState(state, names, subscription.KeepsPartitions()), nil), nil
}

func visitFiltered(filter *publication.Filter, readMessage func() (entry.Message, error), visit Visitor) error {
	var output []byte
	reader := logreader.New(func() ([]byte, error) {
		message, err := readMessage()
		if err == nil {
			output, err = filter.Process(output[:0], message)
		}
		return output, err
	})
	return visitMessages(reader, (*logreader.Reader).Next, visit)
}

func visitMessages(reader *logreader.Reader, readMessage func(*logreader.Reader) (entry.Message, error), visit Visitor) error {
	for {
		message, err := readMessage(reader)
		if errors.Is(err, errEndOfRange) {
			return nil
		}
		if err == nil {
			err = visit(reader, message)
		}
		if err != nil {
			return err
		}
	}
}

// Activity summarizes the transactions of one slice in a LogRange.
type Activity struct {
	// LastCommitLSN is the end of the last commit, or 0.
	LastCommitLSN pg.LSN
	// HasUnknownCommit tells that a transaction commits that was prepared before the range, and so may be in the slice.
	HasUnknownCommit bool
	// InDoubtGIDs holds the transactions that are prepared without a verdict, by prepare LSN.
	InDoubtGIDs map[pg.LSN]string
}

// ReadActivity returns the activity of the publications' slice.
func (s *Set) ReadActivity(ctx context.Context, publications []string, selected LogRange) (Activity, error) {
	return s.ReadCommits(ctx, publications, selected, nil, func(*entry.Header) error { return nil })
}

// ReadCommits is ReadActivity that also visits each commit of the slice. prepareLSNs has the slice's transactions that
// were prepared before the range.
func (s *Set) ReadCommits(ctx context.Context, publications []string, selected LogRange, prepareLSNs []pg.LSN, visit func(*entry.Header) error) (Activity, error) {
	activity := Activity{InDoubtGIDs: map[pg.LSN]string{}}
	for _, lsn := range prepareLSNs {
		activity.InDoubtGIDs[lsn] = ""
	}
	_, err := s.ReadSlice(ctx, publications, selected, func(reader *logreader.Reader, message entry.Message) error {
		header := &reader.Header
		if message.GetKind() != entry.MessageBegin || header.EndLSN > selected.EndLSN {
			return nil
		}
		isCommit := header.Kind == entry.Commit
		switch header.Kind {
		case entry.Prepare:
			activity.InDoubtGIDs[header.LSN] = header.GID
		case entry.CommitPrepared:
			_, isCommit = activity.InDoubtGIDs[header.PrepareLSN]
			activity.HasUnknownCommit = activity.HasUnknownCommit || header.PrepareLSN < selected.StartLSN
			fallthrough
		case entry.RollbackPrepared:
			delete(activity.InDoubtGIDs, header.PrepareLSN)
		}
		if !isCommit {
			return nil
		}
		activity.LastCommitLSN = header.EndLSN
		return visit(header)
	})
	return activity, err
}
