package pgserver

import (
	"context"
	_ "embed"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
)

//go:embed preload/delay_flush.c
var delayFlushSource string

// buildEnvironment returns the postmaster's additional variables. For Options.FlushDelay it
// compiles a library to preload.
func (s *Server) buildEnvironment(ctx context.Context) ([]string, error) {
	if s.options.FlushDelay == 0 {
		return nil, nil
	}
	path := filepath.Join(s.Directory, "delay_flush.so")
	command := exec.CommandContext(ctx, "cc", "-shared", "-fPIC", fmt.Sprint("-DDELAY_MICROSECONDS=", s.options.FlushDelay.Microseconds()), "-o", path, "-x", "c", "-")
	command.Stdin = strings.NewReader(delayFlushSource)
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("compile the library that delays flushes: %w\n%s", err, output)
	}
	return []string{"LD_PRELOAD=" + path}, nil
}
