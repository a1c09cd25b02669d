package changestream

import (
	"context"
	"errors"
	"fmt"
	"io"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

const (
	// maxBufferedSize limits the Prepare entries that a stream keeps in memory until their verdicts. It reads the others again.
	maxBufferedSize = 4 << 20
	// bufferOverhead estimates the memory of a buffered entry apart from its messages.
	bufferOverhead = 100
)

// prepareTracker holds what a stream knows about the Prepare entries that it has read, until their verdicts.
type prepareTracker struct {
	// sent has the header of each entry as the client has received it, or nil if the client has excluded its origin.
	sent map[pg.LSN]*entry.Header
	// buffers has the contents of the entries that are sent at their verdicts, without Table messages.
	buffers      map[pg.LSN][]byte
	bufferedSize int
	openBuffer   []byte
	isComplete   bool // openBuffer has all messages of the open entry
}

func newPrepareTracker() prepareTracker {
	return prepareTracker{sent: map[pg.LSN]*entry.Header{}, buffers: map[pg.LSN][]byte{}}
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

// sendVerdict ends a CommitPrepared or RollbackPrepared entry.
func (s *stream) sendVerdict(ctx context.Context) (err error) {
	prepareLSN := s.header.PrepareLSN
	if !s.isSentAtPrepare(prepareLSN) {
		return s.sendDeferred(ctx)
	}
	prepare, isKnown := s.prepares.sent[prepareLSN]
	if delete(s.prepares.sent, prepareLSN); !isKnown {
		prepare, err = s.findSentPrepare(ctx, prepareLSN)
	}
	if prepare == nil || err != nil {
		return err
	}
	s.progress.Anchor = s.header.GetAnchor()
	return s.encoder.AppendVerdict(s.transaction.getSentHeader(), prepare)
}

// sendDeferred sends the rows of a prepared transaction as an ordinary transaction, under the publications at its commit.
func (s *stream) sendDeferred(ctx context.Context) (err error) {
	messages, isBuffered := s.prepares.takeBuffer(s.header.PrepareLSN)
	if s.header.Kind == entry.RollbackPrepared {
		return nil
	}
	if isBuffered {
		err = entry.ForEachMessage(messages, func(message entry.Message) error { return s.transaction.writeMessage(ctx, message) })
	} else {
		err = s.transaction.rereadPrepare(ctx, s.Log, s.header.PrepareLSN, func(*entry.Header, *schema.State) {})
	}
	if err != nil {
		return err
	}
	return s.transaction.finishTransaction()
}

// findSentPrepare returns the header of a Prepare entry below the start, or nil if the client had to skip that entry.
// It repeats what the earlier stream did, and discards the messages.
func (s *stream) findSentPrepare(ctx context.Context, prepareLSN pg.LSN) (*entry.Header, error) {
	w := newTransactionWriter(&s.Options, newOutput(discardingClient{}, s.Options))
	defer w.reservation.Release()
	err := w.rereadPrepare(ctx, s.Log, prepareLSN, func(header *entry.Header, state *schema.State) { w.startTransaction(header, state, state) })
	switch {
	case failure.HasCode(err, failure.CodeMissingValue): // the value may have been available to the earlier stream
		return w.getSentHeader(), nil
	case errors.As(err, new(*failure.Error)) || err == nil && w.isOmitted(): // the client has skipped or excluded the entry
		return nil, nil
	default:
		return w.getSentHeader(), err
	}
}

var errEntryEnded = errors.New("the entry has ended")

// rereadPrepare writes the changes of a Prepare entry. It first calls begin with the entry's header and the state before it.
func (w *transactionWriter) rereadPrepare(ctx context.Context, log *changelog.Log, prepareLSN pg.LSN, begin func(*entry.Header, *schema.State)) error {
	reader, err := log.NewReader(ctx, prepareLSN)
	if err != nil {
		return fmt.Errorf("read the PREPARE at %s: %w", prepareLSN, err)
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
			begin(&header, publication.ViewDetached(reader.GetState()))
			return nil
		case header.Kind != entry.Prepare:
			return nil
		case kind == entry.MessageEnd:
			return errEntryEnded
		default:
			return w.writeMessage(ctx, message)
		}
	})
	if errors.Is(err, errEntryEnded) {
		return nil
	}
	return err
}

type discardingClient struct{}

func (discardingClient) SendMessages(io.Reader, Progress) error { return nil }
func (discardingClient) SendWarning(error) error                { return nil }
func (discardingClient) EnterTimeline(pg.TimelineID) error      { return nil }
