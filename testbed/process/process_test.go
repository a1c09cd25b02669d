package process

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func startScript(t *testing.T, script string) (child *Process, logPath string) {
	t.Helper()
	logPath = filepath.Join(t.TempDir(), "log")
	child, err := Start(Options{Path: "/bin/sh", Arguments: []string{"-c", script}, Environment: []string{"TEXT=second"}, LogPath: logPath})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(child.Kill)
	return child, logPath
}

func TestExitCodeAndOutputAreReported(t *testing.T) {
	child, logPath := startScript(t, `echo first; echo "$TEXT" >&2; exit 3`)
	if exitCode, err := child.Wait(t.Context()); exitCode != 3 || err != nil {
		t.Errorf("Wait: expected exit code 3, actual %d and error %v", exitCode, err)
	}
	if actual := strings.TrimSpace(ReadLogTail(logPath, 1)); actual != "second" {
		t.Errorf(`ReadLogTail: expected "second", actual %q`, actual)
	}
}

func TestStopTerminatesPausedProcess(t *testing.T) {
	child, _ := startScript(t, "exec sleep 600")
	child.Pause()
	if exitCode, err := child.Stop(t.Context(), syscall.SIGTERM); exitCode != -1 || err != nil || child.IsRunning() {
		t.Errorf("Stop: expected exit code -1, actual %d and error %v", exitCode, err)
	}
}
