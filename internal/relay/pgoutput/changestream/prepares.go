package changestream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
)

const (
	// maxBufferedSize limits the Prepare entries that a stream keeps in memory until their verdicts. It reads the others again.
	maxBufferedSize = 4 << 20
	// bufferOverhead estimates the memory of a buffered entry apart from its messages.
	bufferOverhead = 100
)

// prepareTracker holds what a stream knows about the Prepare entries that it has read, until their verdicts.
type prepareTracker struct {
	// sent has the header of each entry that this stream has sent, as the client has received it.
	sent map[pg.LSN]*entry.Header
	// excluded has the headers of the entries that it has omitted because of their origins.
	excluded map[pg.LSN]*entry.Header
	// buffers has the contents of the entries that are sent at their verdicts, without Table messages.
	buffers      map[pg.LSN][]byte
	bufferedSize int
	openBuffer   []byte
	isComplete   bool // openBuffer has all messages of the open entry
}

func newPrepareTracker() prepareTracker {
	return prepareTracker{sent: map[pg.LSN]*entry.Header{}, excluded: map[pg.LSN]*entry.Header{}, buffers: map[pg.LSN][]byte{}}
}

func (t *prepareTracker) startBuffer() {
	t.openBuffer, t.isComplete = nil, t.bufferedSize+bufferOverhead <= maxBufferedSize
}

func (t *prepareTracker) bufferMessage(message entry.Message) {
	if t.isComplete = t.isComplete && t.bufferedSize+len(t.openBuffer)+len(message) <= maxBufferedSize; t.isComplete {
		t.openBuffer = append(t.openBuffer, message...)
	}
}

func (t *prepareTracker) finishBuffer(prepareLSN pg.LSN) {
	if t.isComplete {
		t.buffers[prepareLSN] = t.openBuffer
		t.bufferedSize += len(t.openBuffer) + bufferOverhead
	}
	t.openBuffer = nil
}

func (t *prepareTracker) takeBuffer(prepareLSN pg.LSN) (messages []byte, isBuffered bool) {
	if messages, isBuffered = t.buffers[prepareLSN]; isBuffered {
		delete(t.buffers, prepareLSN)
		t.bufferedSize -= len(messages) + bufferOverhead
	}
	return messages, isBuffered
}

// discardBuffers follows a Schema message, which discards the descriptors to which the buffers refer.
func (t *prepareTracker) discardBuffers() {
	clear(t.buffers)
	t.bufferedSize = 0
}

// finishPrepare ends a Prepare entry that is sent at once.
func (s *stream) finishPrepare() error {
	prepareLSN := s.header.LSN
	if s.transaction.isOmitted() {
		s.prepares.excluded[prepareLSN] = new(*s.transaction.getSentHeader())
		return nil
	}
	s.prepares.sent[prepareLSN] = new(*s.transaction.getSentHeader())
	if err := s.transaction.finishTransaction(); err != nil || !slices.Contains(s.RefusedPrepareLSNs, prepareLSN) {
		return err
	}
	return s.client.SetPrepareRefused(prepareLSN, false) // the Prepare message is still in the output buffer
}

// sendVerdict ends a CommitPrepared or RollbackPrepared entry.
func (s *stream) sendVerdict(ctx context.Context) (err error) {
	prepareLSN := s.header.PrepareLSN
	if !s.isSentAtPrepare(prepareLSN) {
		return s.sendDeferred(ctx)
	}
	prepare, excluded := s.prepares.sent[prepareLSN], s.prepares.excluded[prepareLSN]
	delete(s.prepares.sent, prepareLSN)
	delete(s.prepares.excluded, prepareLSN)
	if prepare == nil && excluded == nil {
		prepare, err = s.findSentPrepare(ctx, prepareLSN)
	} else if excluded != nil && s.needsVerdictWithOrigin(prepareLSN) {
		prepare = excluded
	}
	if prepare == nil || err != nil {
		return err
	}
	s.progress.Anchor = s.header.GetAnchor()
	return s.encoder.AppendVerdict(s.transaction.getSentHeader(), prepare)
}

// needsVerdictWithOrigin reports whether to send the open verdict, whose PREPARE has an origin. If one stream has excluded
// that PREPARE and an earlier one may have sent it, the verdict's own origin decides, as it does for a real slot.
func (s *stream) needsVerdictWithOrigin(prepareLSN pg.LSN) bool {
	period := s.Origins.FindPeriod(prepareLSN)
	return !slices.Contains(s.RefusedPrepareLSNs, prepareLSN) && (!period.OmitsOrigins || prepareLSN < period.SentLSN && !s.transaction.isOmitted())
}

// sendDeferred sends the rows of a prepared transaction as an ordinary transaction, under the publications at its commit.
func (s *stream) sendDeferred(ctx context.Context) (err error) {
	messages, isBuffered := s.prepares.takeBuffer(s.header.PrepareLSN)
	if s.header.Kind == entry.RollbackPrepared {
		return nil
	}
	write := func(message entry.Message) error { return s.transaction.writeMessage(ctx, message) }
	if isBuffered {
		err = entry.ForEachMessage(messages, write)
	} else {
		_, err = s.transaction.rereadPrepare(ctx, s.Log, s.header.PrepareLSN, write)
	}
	if err != nil {
		return err
	}
	return s.transaction.finishTransaction()
}

// findSentPrepare returns the header of a Prepare entry below the start, or nil if the client has skipped or excluded that entry.
// The entry's rows cannot tell whether it was refused, because the earlier stream may have had other publications, options or TOAST values.
func (s *stream) findSentPrepare(ctx context.Context, prepareLSN pg.LSN) (*entry.Header, error) {
	if slices.Contains(s.RefusedPrepareLSNs, prepareLSN) {
		return nil, nil
	}
	w := newTransactionWriter(&s.Options, newOutput(discardingClient{}, s.Options))
	defer w.reservation.Release()
	header, err := w.rereadPrepare(ctx, s.Log, prepareLSN, func(message entry.Message) (err error) {
		if message.GetKind() == entry.MessageOrigin {
			w.origin, err = entry.ParseOrigin(message)
		}
		return err
	})
	if w.header = header; err != nil || w.origin.ID != 0 && !s.needsVerdictWithOrigin(prepareLSN) {
		return nil, err
	}
	return w.getSentHeader(), nil
}

var errEntryEnded = errors.New("the entry has ended")

// rereadPrepare passes the messages of a Prepare entry to visit, except those that writeMessage does not take, and returns the entry's header.
func (w *transactionWriter) rereadPrepare(ctx context.Context, log *changelog.Log, prepareLSN pg.LSN, visit func(entry.Message) error) (*entry.Header, error) {
	reader, err := log.NewReader(ctx, prepareLSN)
	if err != nil {
		return nil, fmt.Errorf("read the PREPARE at %s: %w", prepareLSN, err)
	}
	defer reader.Close()
	var header entry.Header
	err = w.readMessages(ctx, reader, func(message entry.Message) error {
		switch kind := message.GetKind(); {
		case kind == entry.MessageTable:
			return w.projector.DefineTable(message)
		case kind == entry.MessageBegin:
			if err := entry.ParseBegin(message, &header); err != nil || header.Kind == entry.Heartbeat && header.EndLSN <= prepareLSN {
				return err
			}
			if header.Kind != entry.Prepare || header.LSN != prepareLSN {
				return fmt.Errorf("the change log has no Prepare entry at %s", prepareLSN)
			}
			return nil
		case header.Kind != entry.Prepare:
			return nil
		case kind == entry.MessageEnd:
			return errEntryEnded
		default:
			return visit(message)
		}
	})
	if errors.Is(err, errEntryEnded) {
		return &header, nil
	}
	return nil, err
}

type discardingClient struct{}

func (discardingClient) SendMessages(io.Reader, Progress) error { return nil }
func (discardingClient) SendWarning(error) error                { return nil }
func (discardingClient) SetPrepareRefused(pg.LSN, bool) error   { return nil }
func (discardingClient) EnterTimeline(pg.TimelineID) error      { return nil }
