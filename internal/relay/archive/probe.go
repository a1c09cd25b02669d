package archive

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
)

// ReadLastSegmentName returns the last file that conn's server has archived, or an empty string unless that is a whole segment.
func ReadLastSegmentName(ctx context.Context, conn *pgx.Conn) (name string, err error) {
	err = conn.QueryRow(ctx, `SELECT coalesce(substring(last_archived_wal FROM '^[0-9A-F]{24}$'), '') FROM pg_stat_archiver`).Scan(&name)
	return name, err
}

// Probe restores a segment into directory, and returns an error unless its header is that of the publisher with the given status.
func (c Command) Probe(ctx context.Context, directory, name string, status publisher.HostStatus) error {
	var timeline pg.TimelineID
	var high, index pg.LSN
	if _, err := fmt.Sscanf(name, "%08X%08X%08X", &timeline, &high, &index); err != nil {
		return fmt.Errorf("parse the segment name %q: %w", name, err)
	}
	file, err := c.restoreSegment(ctx, directory, name, status.SegmentSize)
	if err != nil {
		return err
	}
	defer file.Close()
	page := make([]byte, wal.PageSize)
	if _, err := file.ReadAt(page, 0); err != nil {
		return err
	}
	if err := hosts.GetCluster(status).CheckSegmentHeader(timeline+status.TimelineOffset, high<<32+index*pg.LSN(status.SegmentSize), page); err != nil {
		return fmt.Errorf("restore_command has returned a segment %s that is not the publisher's: %w", name, err)
	}
	return nil
}
