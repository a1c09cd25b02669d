// Package dump prints a range of the change log as JSON lines: one for each entry, followed by one
// for each of its changes. Values are strings in PostgreSQL's text form, or null.
package dump

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
)

// Options selects entries by the LSN that identifies them, the start of their WAL record.
type Options struct {
	// From and To are inclusive. Nil selects the start or the current end of the log.
	From, To *pg.LSN
	// ShouldFollow waits for new entries instead of stopping at the current end.
	ShouldFollow bool
	// Relay names the relay to read; empty selects the first that has the range.
	Relay string
}

// Run writes the selected entries to output, and returns their number.
func Run(ctx context.Context, cfg *config.Config, options Options, output io.Writer) (entryCount int, err error) {
	log, err := openSource(ctx, cfg, options)
	if err != nil {
		return 0, err
	}
	defer log.close()
	lastLSN := pg.LSN(math.MaxUint64)
	if options.To != nil {
		lastLSN = *options.To
	}
	if !options.ShouldFollow {
		lastLSN = min(lastLSN, log.endLSN-1)
	}
	if log.startLSN > lastLSN {
		return 0, nil
	}
	writer := bufio.NewWriterSize(output, 64<<10)
	defer func() { err = errors.Join(err, writer.Flush()) }()
	p := &printer{encoder: json.NewEncoder(writer), Reader: logreader.New(func() ([]byte, error) {
		if err := writer.Flush(); err != nil {
			return nil, err
		}
		return log.receive()
	})}
	p.encoder.SetEscapeHTML(false)
	for p.Header.EndLSN <= lastLSN || p.IsInEntry() {
		message, err := p.Next()
		if err != nil {
			return entryCount, fmt.Errorf("read the change log: %w", err)
		}
		if p.Header.LSN > lastLSN {
			break
		}
		if p.IsInEntry() && p.Header.LSN >= log.startLSN && p.Header.Kind != entry.Heartbeat && !p.Header.IsNontransactional() {
			if message.GetKind() == entry.MessageBegin {
				entryCount++
			}
			if err := p.printMessage(message); err != nil {
				return entryCount, err
			}
		}
	}
	return entryCount, nil
}
