package changestream

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/relay/pgoutput/message"
)

// flushSize is the size from which messages are sent without waiting for the end of their input.
const flushSize = 128 << 10

// Client receives a stream.
type Client interface {
	// SendMessages transmits whole CopyData messages, or none. progress describes the stream after them.
	SendMessages(messages io.Reader, progress Progress) error
	// SendWarning transmits a warning whose text is in the server encoding.
	SendWarning(cause error) error
	// EnterTimeline precedes the first entry of a later timeline.
	EnterTimeline(timeline pg.TimelineID) error
	// SetPrepareRefused changes Options.RefusedPrepareLSNs of later streams. It precedes the error or the Prepare message.
	SetPrepareRefused(prepareLSN pg.LSN, isRefused bool) error
}

// output collects the messages for a client.
type output struct {
	client         Client
	encoder        *message.Encoder
	progress       Progress
	spoolDirectory string
	// reservation covers a large row. Until its release, the stream must not wait for the client.
	reservation largerow.Reservation
	hasLargeRow bool
	unsent      bytes.Reader
}

func newOutput(client Client, options Options) *output {
	return &output{client: client, encoder: message.NewEncoder(options.Format), progress: Progress{SentLSN: options.StartLSN}, spoolDirectory: options.SpoolDirectory}
}

// reserveMemory precedes the processing of a row of size bytes. The next flushMessages ends the reservation.
func (o *output) reserveMemory(ctx context.Context, size int) error {
	o.hasLargeRow = o.hasLargeRow || size >= largerow.MinSize
	return o.reservation.Acquire(ctx, size)
}

// flushIfFull bounds the output while the caller still refers to its input.
func (o *output) flushIfFull() error {
	if len(o.encoder.Output) < flushSize || o.hasLargeRow {
		return nil
	}
	return o.flushMessages()
}

func (o *output) flushMessages() error {
	if o.hasLargeRow {
		return o.spoolMessages()
	}
	o.unsent.Reset(o.encoder.Output)
	if o.encoder.Output = o.encoder.Output[:0]; cap(o.encoder.Output) > 2*flushSize {
		o.encoder.Output = nil
	}
	defer o.unsent.Reset(nil)
	return o.client.SendMessages(&o.unsent, o.progress)
}

// spoolMessages sends the output from a file, so that a slow client holds no memory and delays no other stream.
func (o *output) spoolMessages() error {
	file, err := os.CreateTemp(o.spoolDirectory, "spool-")
	if err != nil {
		return err
	}
	defer file.Close()
	if err = os.Remove(file.Name()); err == nil {
		_, err = file.WriteAt(o.encoder.Output, 0)
	}
	o.encoder.Output, o.hasLargeRow = nil, false
	if o.reservation.Release(); err != nil {
		return errors.Join(errors.New("spool a large row"), err)
	}
	return o.client.SendMessages(file, o.progress)
}
