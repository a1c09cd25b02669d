package supervisor

import (
	"bufio"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"
)

// startSupervisor returns a supervisor of shell scripts, and a function that reads their output.
func startSupervisor(t *testing.T) (s *Supervisor, requireLines func(expected ...string)) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	s = &Supervisor{Executable: "/bin/sh", Output: writer, Logger: slog.New(slog.DiscardHandler), FinalExitCodes: []int{4}}
	t.Cleanup(func() {
		s.SetProcesses(nil)
		_ = reader.Close()
		_ = writer.Close()
	})
	lines := bufio.NewScanner(reader)
	return s, func(expected ...string) {
		t.Helper()
		if err := reader.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
			t.Fatal(err)
		}
		var actual []string
		for len(actual) < len(expected) && lines.Scan() {
			actual = append(actual, lines.Text())
		}
		if slices.Sort(actual); !slices.Equal(actual, expected) {
			t.Fatalf("output: expected %q, actual %q", expected, actual)
		}
	}
}

func newDaemon(name, revision string) Process {
	const script = `trap 'echo stop $0; exit' TERM; echo start $0; while :; do sleep 0.02; done`
	return Process{Name: name, Revision: revision, Arguments: []string{"-c", script, name + revision}}
}

func TestSetProcessesChangesOnlyWhatDiffers(t *testing.T) {
	s, requireLines := startSupervisor(t)
	s.SetProcesses([]Process{newDaemon("a", "1"), newDaemon("b", "1"), newDaemon("c", "1")})
	requireLines("start a1", "start b1", "start c1")
	s.SetProcesses([]Process{newDaemon("a", "1"), newDaemon("b", "2"), newDaemon("d", "1")})
	requireLines("stop b1", "stop c1")
	requireLines("start b2", "start d1")
	s.SetProcesses(nil)
	requireLines("stop a1", "stop b2", "stop d1")
}

func TestProcessRestartsUntilAFinalExitCode(t *testing.T) {
	s, requireLines := startSupervisor(t)
	const script = `echo run; echo >>"$0"; case $(wc -l <"$0") in 1) exit 1;; 2) kill -9 $$;; *) exit 4;; esac`
	s.SetProcesses([]Process{{Name: "a", Arguments: []string{"-c", script, t.TempDir() + "/runs"}}})
	requireLines("run", "run", "run")
	select {
	case <-s.children["a"].done:
	case <-time.After(time.Minute):
		t.Fatal("the process is still supervised after exit code 4")
	}
}
