package stream

import (
	"context"

	"pgfanout/internal/changelog"
)

// LargeRowHook is called before a large row is read from the log or from a file. end is called once the stream has
// processed the row and no longer refers to it.
type LargeRowHook func(ctx context.Context, size int) (end func() error, err error)

// logSource is the change log as one stream reads it.
type logSource struct {
	*changelog.Log
	beginLargeRow  LargeRowHook    // may be nil
	keepsRowBlocks bool            // see changelog.Reader.KeepRowBlocks
	previews       *PreviewHistory // may be nil
	switches       switchList
}

func (s *Sender) GetLogSource() logSource {
	return logSource{Log: s.Log, switches: s.switches, beginLargeRow: s.BeginLargeRow}
}

// getInternalSource returns the log for a reader whose rows are not sent.
func (s *Sender) getInternalSource(keepsRowBlocks bool) logSource {
	return logSource{Log: s.Log, switches: s.switches, keepsRowBlocks: keepsRowBlocks}
}

// largeRowScope pairs the calls of a LargeRowHook with those of its results.
type largeRowScope struct {
	end func() error // nil outside a large row
}

// wrapHook returns a hook for package changelog, which is nil if begin is.
func (s *largeRowScope) wrapHook(ctx context.Context, begin LargeRowHook) func(size int) error {
	if begin == nil {
		return nil
	}
	return func(size int) (err error) {
		s.end, err = begin(ctx, size)
		return err
	}
}

// endRow does nothing outside a large row.
func (s *largeRowScope) endRow() error {
	end := s.end
	s.end = nil
	if end == nil {
		return nil
	}
	return end()
}

// releaseBuffer drops the reader's last buffer.
func (c *cursor) releaseBuffer() error {
	c.unread = nil
	c.Reader.ReleaseResult()
	return c.largeRow.endRow()
}
