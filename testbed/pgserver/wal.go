package pgserver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// PreallocateWAL creates the segment files for the next size bytes of WAL, as a server in its
// steady state has them from recycling. Otherwise commits would wait while new segments are
// zero-filled. The server must be idle.
func (s *Server) PreallocateWAL(ctx context.Context, size int64) error {
	conn, err := s.Connect(ctx, "postgres")
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var names []string
	var segmentSize int
	if err := conn.QueryRow(ctx, `
		SELECT array(SELECT pg_walfile_name(pg_current_wal_lsn() + generate_series(1, $1::bigint, setting::bigint))), setting::int
		FROM pg_settings WHERE name = 'wal_segment_size'`, size).Scan(&names, &segmentSize); err != nil {
		return err
	}
	for _, name := range names {
		if err := createSegment(filepath.Join(s.DataDirectory, "pg_wal", name), segmentSize); err != nil && !errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("preallocate WAL: %w", err)
		}
	}
	return nil
}

func createSegment(path string, size int) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	// The size of a write determines the size of its page cache entry, so this writes single WAL
	// pages, as the server does.
	page := make([]byte, 8192)
	for offset := 0; offset < size && err == nil; offset += len(page) {
		_, err = file.Write(page)
	}
	return errors.Join(err, file.Sync(), file.Close(), changeOwner(path))
}
