package stream

import (
	"context"

	"pgfanout/internal/changelog"
)

// LargeRowHook is called before a large row is read from the log. end is called once the stream has
// processed the row and no longer refers to it.
type LargeRowHook func(ctx context.Context, size int) (end func() error, err error)

// logSource is the change log as one stream reads it.
type logSource struct {
	*changelog.Log
	beginLargeRow  LargeRowHook // may be nil
	keepsRowBlocks bool         // see changelog.Reader.KeepRowBlocks
}

func (o *Options) getLogSource() logSource {
	return logSource{Log: o.Log, beginLargeRow: o.BeginLargeRow}
}

func (c *cursor) setLargeRowHook(ctx context.Context, begin LargeRowHook) {
	if begin != nil {
		c.reader.SetLargeBlockHook(func(size int) (err error) {
			c.endLargeRow, err = begin(ctx, size)
			return err
		})
	}
}

// releaseBuffer drops the reader's last buffer.
func (c *cursor) releaseBuffer() error {
	end := c.endLargeRow
	c.unread = nil
	c.endLargeRow = nil
	if end == nil {
		return nil
	}
	return end()
}
