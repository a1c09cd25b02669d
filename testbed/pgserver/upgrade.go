package pgserver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// RunUpgrade runs pg_upgrade from s to destination. Both must be stopped.
func (s *Server) RunUpgrade(ctx context.Context, destination *Server) error {
	credential, err := GetCredential()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, filepath.Join(destination.BinaryDirectory, "pg_upgrade"), "--no-sync", "--username=postgres",
		"--old-bindir", s.BinaryDirectory, "--old-datadir", s.DataDirectory, "--new-datadir", destination.DataDirectory)
	command.Dir = destination.Directory // for its socket
	command.SysProcAttr = &syscall.SysProcAttr{Credential: credential}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("pg_upgrade: %w\n%s", err, output)
	}
	return nil
}

// Upgrade replaces the cluster of a stopped server by the result of pg_upgrade, with the same settings and port, and leaves it stopped.
// No other method may run meanwhile.
func (s *Server) Upgrade(ctx context.Context, version int) (err error) {
	const firstChecksumVersion = 18 // from which initdb enables them by default
	options := Options{Version: version, NeedsUniqueSystemID: true, InitdbArguments: s.options.InitdbArguments, Settings: maps.Clone(s.settings)}
	delete(options.Settings, "port")
	if s.Version < firstChecksumVersion && version >= firstChecksumVersion {
		options.InitdbArguments = append([]string{"--no-data-checksums"}, options.InitdbArguments...)
	}
	destination, err := Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, destination.Close()) }()
	if err := destination.Stop(ctx); err != nil {
		return err
	}
	if err := s.RunUpgrade(ctx, destination); err != nil {
		return err
	}
	if err := os.RemoveAll(s.DataDirectory); err != nil {
		return err
	}
	s.Version, s.BinaryDirectory, s.options.InitdbArguments = version, destination.BinaryDirectory, options.InitdbArguments
	return copyDirectory(ctx, destination.DataDirectory, s.DataDirectory)
}
