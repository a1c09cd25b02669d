package pgserver

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"pgfanout/internal/base/task"
)

// Archive is a directory into which servers copy their WAL.
type Archive struct{ Directory string }

// CreateArchive returns an empty archive, whose Directory the caller removes.
func CreateArchive() (Archive, error) {
	directory, err := os.MkdirTemp("", "pgfanout-archive-")
	if err != nil {
		return Archive{}, err
	}
	return Archive{Directory: directory}, MakeDirectory(directory)
}

// GetArchiveCommand returns an archive_command that replaces each file atomically.
func (a Archive) GetArchiveCommand() string {
	return fmt.Sprintf("cp %%p %s/%%f.$$ && mv %[1]s/%%f.$$ %[1]s/%%f", a.Directory)
}

// GetRestoreCommand returns a restore_command.
func (a Archive) GetRestoreCommand() string { return "cp " + a.GetPath("%f") + " %p" }

// GetPath returns the path of an archived file.
func (a Archive) GetPath(name string) string { return filepath.Join(a.Directory, name) }

// RemoveWAL makes a primary archive all of its present WAL, if it archives, and then remove that WAL. It drops the physical slots.
// It returns the name of the last such segment. It fills that segment as a busy server does, without a switch record.
func (s *Server) RemoveWAL(ctx context.Context) (name string, err error) {
	conn, err := s.Connect(ctx, "postgres")
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	if err := conn.QueryRow(ctx, "SELECT pg_walfile_name(pg_logical_emit_message(false, 'testbed', ''))").Scan(&name); err != nil {
		return "", err
	}
	const fillSQL = `SELECT pg_logical_emit_message(true, 'testbed', repeat('x', bytes_per_wal_segment - file_offset))
		FROM pg_control_init(), pg_walfile_name_offset(pg_current_wal_insert_lsn())`
	_, err = conn.Exec(ctx, fillSQL)
	for isPresent := true; isPresent && err == nil; {
		_, err = conn.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT active; CHECKPOINT")
		if err == nil {
			err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_ls_waldir() WHERE name = $1)", name).Scan(&isPresent)
		}
		if err == nil && isPresent {
			_ = task.Sleep(ctx, 100*time.Millisecond) // the next query reports the end of ctx
		}
	}
	return name, err
}
