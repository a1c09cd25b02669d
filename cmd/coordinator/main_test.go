package main

import (
	"io"
	"strings"
	"testing"
)

func TestFlagsReachTheCoordinator(t *testing.T) {
	directory := t.TempDir()
	for _, flag := range []string{"--rate=-1", "--concurrency=0", "--abort-share=2"} {
		command := newCommand()
		command.SetErr(io.Discard)
		command.SetArgs([]string{"--publisher=host=" + directory, "--ledger=host=" + directory, "--data-directory=" + directory, flag})
		name, _, _ := strings.Cut(flag, "=")
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: expected an error that names the flag, actual %v", flag, err)
		}
	}
}
