package pgserver

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
)

// Backup writes a copy of the data directory to a new directory with the given name, inside the
// server's directory, and returns its path. It takes a base backup if the server is running.
func (s *Server) Backup(ctx context.Context, name string) (string, error) {
	path := filepath.Join(s.Directory, "backup-"+name)
	return path, s.copyDataDirectory(ctx, path)
}

func (s *Server) copyDataDirectory(ctx context.Context, destination string) error {
	if !s.IsRunning() {
		return copyDirectory(ctx, s.DataDirectory, destination)
	}
	_, err := s.RunProgram(ctx, "pg_basebackup", "--dbname", s.GetDSN("postgres"), "--pgdata", destination,
		"--checkpoint=fast", "--no-sync", "--no-manifest")
	return err
}

// Restore kills the server, replaces its data directory with a copy of a backup and starts it.
func (s *Server) Restore(ctx context.Context, backupPath string) error {
	s.Kill()
	if err := os.RemoveAll(s.DataDirectory); err != nil {
		return err
	}
	if err := copyDirectory(ctx, backupPath, s.DataDirectory); err != nil {
		return err
	}
	return s.Start(ctx)
}

// Clone starts an independent server on a copy of the data directory. The clone has the version of
// s, and its settings where options does not override them.
func (s *Server) Clone(ctx context.Context, options Options) (*Server, error) {
	return create(ctx, s.inheritOptions(options), func(clone *Server) error {
		return s.copyDataDirectory(ctx, clone.DataDirectory)
	})
}

// StartStandby starts a clone that streams from s under the given application_name, without a
// replication slot.
func (s *Server) StartStandby(ctx context.Context, name string, options Options) (*Server, error) {
	options = s.inheritOptions(options)
	if _, ok := options.Settings["primary_conninfo"]; !ok {
		options.Settings["primary_conninfo"] = fmt.Sprintf("%s application_name=%s", s.GetDSN("postgres"), name)
	}
	return create(ctx, options, func(standby *Server) error {
		if err := s.copyDataDirectory(ctx, standby.DataDirectory); err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(standby.DataDirectory, "standby.signal"), nil, 0o644)
	})
}

func (s *Server) inheritOptions(options Options) Options {
	settings := map[string]string{"wal_retrieve_retry_interval": "100ms"}
	maps.Copy(settings, s.options.Settings)
	delete(settings, "primary_conninfo")
	maps.Copy(settings, options.Settings)
	options.Version = s.Version
	options.Settings = settings
	return options
}

// Promote ends a standby's recovery and waits until it accepts writes.
func (s *Server) Promote(ctx context.Context) error {
	_, err := s.RunProgram(ctx, "pg_ctl", "promote", "--wait", "--pgdata", s.DataDirectory)
	return err
}
