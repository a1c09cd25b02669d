package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"pgfanout/internal/base/pg"
)

const (
	// commandTimeout limits one execution of restore_command.
	commandTimeout = 5 * time.Minute
	// outputTimeout limits the wait for a background process that has inherited the command's output.
	outputTimeout = time.Second
	maxOutputSize = 2 << 10
)

// Command is a value of restore_command. It may hold a secret, so no error or log quotes it.
type Command string

// CommandError reports a failure of restore_command. Its message reaches the appliers, and so omits Output.
type CommandError struct {
	SegmentName string
	Cause       error
	Output      string // the end of the command's standard output and standard error
}

func (e *CommandError) Error() string {
	return fmt.Sprintf("restore_command has failed for segment %s: %v", e.SegmentName, e.Cause)
}

// formatSegmentName returns the name of the file of timeline that holds lsn.
func formatSegmentName(timeline pg.TimelineID, lsn pg.LSN, segmentSize int64) string {
	return fmt.Sprintf("%08X%08X%08X", uint32(timeline), uint32(lsn>>32), int64(uint32(lsn))/segmentSize)
}

// tailBuffer retains the last maxOutputSize bytes that it receives.
type tailBuffer struct{ data []byte }

func (b *tailBuffer) Write(data []byte) (int, error) {
	b.data = append(b.data, data...)
	b.data = b.data[max(0, len(b.data)-maxOutputSize):]
	return len(data), nil
}

// restoreSegment returns an unlinked file of exactly segmentSize bytes, which the caller closes. The path of directory must be
// absolute and need no quotes in a shell.
func (c Command) restoreSegment(ctx context.Context, directory, name string, segmentSize int64) (*os.File, error) {
	// The command of a killed relay may still be writing, so each execution has its own directory.
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(directory, "")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(directory) }() // the next start of the relay repeats it
	path := filepath.Join(directory, name)

	commandContext, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	var output tailBuffer
	command := exec.CommandContext(commandContext, "/bin/sh", "-c", strings.NewReplacer("%f", name, "%p", path, "%%", "%").Replace(string(c)))
	command.Stdout, command.Stderr, command.WaitDelay = &output, &output, outputTimeout
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	var file *os.File
	switch err = command.Run(); {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case commandContext.Err() != nil:
		err = fmt.Errorf("timeout after %s", commandTimeout)
	case err == nil || errors.Is(err, exec.ErrWaitDelay):
		file, err = openSegmentFile(path, segmentSize)
	}
	if err != nil {
		return nil, &CommandError{SegmentName: name, Cause: err, Output: strings.TrimSpace(string(output.data))}
	}
	return file, nil
}

func openSegmentFile(path string, segmentSize int64) (*os.File, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil, errors.New("it has exited with code 0 without creating the file %p")
	case err != nil:
		return nil, err
	case info.Size() != segmentSize:
		return nil, fmt.Errorf("expected a file of %d bytes, actual %d bytes", segmentSize, info.Size())
	}
	return os.Open(path)
}
