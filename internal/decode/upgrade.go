package decode

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// CompleteDefinitions lets a decoder that was restored from a version 1 checkpoint read the table definitions
// that it lacks; any other does not call connect. logEndLSN is the end of the change log, which ignores the
// entries up to there.
func (d *Decoder) CompleteDefinitions(ctx context.Context, logEndLSN pg.LSN, connect func() (*pgx.Conn, error)) error {
	d.logEndLSN = logEndLSN
	if !d.mirror.LacksDefinitions() {
		return nil
	}
	conn, err := connect()
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	return d.mirror.CompleteDefinitions(ctx, conn)
}

// announceDefinitions adds the completed definitions to the change of the first new Commit entry.
func (d *Decoder) announceDefinitions(header *entry.Header, change *schema.Change) *schema.Change {
	if header.EndLSN <= d.logEndLSN {
		return change
	}
	return d.mirror.AnnounceDefinitions(change)
}
