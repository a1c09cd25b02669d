package pgserver

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
)

// GetCredential returns the user that runs the servers, or nil for the current user. PostgreSQL
// refuses to run as root.
var GetCredential = sync.OnceValues(func() (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	account, err := user.Lookup("postgres")
	if err != nil {
		if account, err = user.Lookup("nobody"); err != nil {
			return nil, fmt.Errorf("find an unprivileged user for PostgreSQL: %w", err)
		}
	}
	uid, uidErr := strconv.ParseUint(account.Uid, 10, 32)
	gid, gidErr := strconv.ParseUint(account.Gid, 10, 32)
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, errors.Join(uidErr, gidErr)
})

// MakeDirectory creates a directory that the servers' user owns, for example for a tablespace.
// That user must be able to traverse the existing parents.
func MakeDirectory(path string) error {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return err
	}
	return changeOwner(path)
}

// changeOwner gives a file to the servers' user.
func changeOwner(path string) error {
	credential, err := GetCredential()
	if err != nil || credential == nil {
		return err
	}
	return os.Chown(path, int(credential.Uid), int(credential.Gid))
}

// runProgram runs a program as the servers' user and returns its output.
func runProgram(ctx context.Context, path string, arguments ...string) (string, error) {
	credential, err := GetCredential()
	if err != nil {
		return "", err
	}
	command := exec.CommandContext(ctx, path, arguments...)
	command.Dir = "/"
	command.SysProcAttr = &syscall.SysProcAttr{Credential: credential}
	output, err := command.CombinedOutput()
	if err != nil {
		return string(output), fmt.Errorf("run %s: %w\n%s", path, err, output)
	}
	return string(output), nil
}

func copyDirectory(ctx context.Context, source, destination string) error {
	_, err := runProgram(ctx, "cp", "-a", "--reflink=auto", "--sparse=always", source, destination)
	return err
}

func (s *Server) runInitdb(ctx context.Context, directory string) error {
	arguments := []string{"--pgdata", directory, "--username=postgres", "--auth=trust", "--encoding=UTF8", "--locale=C", "--no-sync"}
	_, err := s.RunProgram(ctx, "initdb", append(arguments, s.options.InitdbArguments...)...)
	return err
}

// initializeDataDirectory copies the output of initdb from a cache that processes share.
func (s *Server) initializeDataDirectory(ctx context.Context) error {
	if s.options.NeedsUniqueSystemID {
		return s.runInitdb(ctx, s.DataDirectory)
	}
	program, err := os.Stat(filepath.Join(s.BinaryDirectory, "postgres"))
	if err != nil {
		return err
	}
	cacheDirectory := filepath.Join(os.TempDir(), fmt.Sprintf("pgfanout-initdb-%d", os.Geteuid()))
	if err := MakeDirectory(cacheDirectory); err != nil {
		return err
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%s %d %q", s.BinaryDirectory, program.ModTime().Unix(), s.options.InitdbArguments))
	template := filepath.Join(cacheDirectory, fmt.Sprintf("%d-%x", s.Version, key[:8]))
	if err := s.createTemplate(ctx, template); err != nil {
		return err
	}
	return copyDirectory(ctx, template, s.DataDirectory)
}

// createTemplate runs initdb unless the template exists.
func (s *Server) createTemplate(ctx context.Context, template string) error {
	lock, err := os.Create(template + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	if _, err := os.Stat(filepath.Join(template, "PG_VERSION")); err == nil {
		return nil
	}
	incomplete := template + ".incomplete"
	if err := errors.Join(os.RemoveAll(template), os.RemoveAll(incomplete)); err != nil {
		return err
	}
	if err := s.runInitdb(ctx, incomplete); err != nil {
		return err
	}
	return os.Rename(incomplete, template)
}
