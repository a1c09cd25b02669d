package pgserver

import (
	"context"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireRowCount(t *testing.T, server *Server, expected int) {
	t.Helper()
	if actual := MustQueryValue[int](t, server.ConnectForTest(t, "postgres"), "SELECT count(*) FROM item"); actual != expected {
		t.Fatalf("row count: expected %d, actual %d", expected, actual)
	}
}

func TestCommitSurvivesKillAndRestoreRemovesIt(t *testing.T) {
	RunForEachVersion(t, func(t *testing.T, version int) {
		server := StartForTest(t, Options{Version: version})
		conn := server.ConnectForTest(t, "postgres")
		if actual := MustQueryValue[int](t, conn, "SELECT current_setting('server_version_num')::int / 10000"); actual != version {
			t.Fatalf("version: expected %d, actual %d", version, actual)
		}
		MustExec(t, conn, "CREATE TABLE item AS SELECT 1 AS id")
		backup, err := server.Backup(t.Context(), "first")
		requireNoError(t, err)
		MustExec(t, conn, "INSERT INTO item VALUES (2)")
		server.Kill()
		if conn.Ping(t.Context()) == nil {
			t.Fatal("a backend survived Kill")
		}
		requireNoError(t, server.Start(t.Context()))
		requireRowCount(t, server, 2)
		requireNoError(t, server.Restore(t.Context(), backup))
		requireRowCount(t, server, 1)
	})
}

func TestPromotedStandbyHasSynchronousCommit(t *testing.T) {
	t.Parallel()
	primary := StartForTest(t, Options{Settings: map[string]string{"synchronous_standby_names": "standby1"}})
	standby, err := primary.StartStandby(t.Context(), "standby1", Options{Settings: map[string]string{"synchronous_standby_names": ""}})
	requireNoError(t, err)
	standby.CloseAfterTest(t)
	requireNoError(t, primary.Exec(t.Context(), "postgres", "CREATE TABLE item AS SELECT 1 AS id"))
	primary.Kill()
	requireNoError(t, standby.Promote(t.Context()))
	requireNoError(t, standby.Exec(t.Context(), "postgres", "INSERT INTO item VALUES (2)"))
	requireRowCount(t, standby, 2)
}

func TestKilledServerStartsAfterItsProcessIDIsReused(t *testing.T) {
	t.Parallel()
	server, other := StartForTest(t, Options{}), StartForTest(t, Options{})
	server.Kill()
	lockPath := server.getLockPath()
	content, err := os.ReadFile(lockPath)
	requireNoError(t, err)
	_, otherLines, _ := strings.Cut(string(content), "\n")
	requireNoError(t, os.WriteFile(lockPath, []byte(strconv.Itoa(other.postmaster.Load().GetPID())+"\n"+otherLines), 0o600))
	requireNoError(t, server.Start(t.Context()))
}

func TestPauseBlocksBackends(t *testing.T) {
	t.Parallel()
	server := StartForTest(t, Options{})
	conn := server.ConnectForTest(t, "postgres")
	server.Pause()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if conn.Ping(ctx) == nil {
		t.Fatal("a paused backend answered")
	}
	server.Resume()
	requireNoError(t, server.Exec(t.Context(), "postgres", "SELECT 1"))
}

func TestStartErrorIncludesLog(t *testing.T) {
	AcquirePermit(t)
	t.Parallel()
	_, err := Start(t.Context(), Options{Settings: map[string]string{"no_such_setting": "1"}})
	if err == nil || !strings.Contains(err.Error(), "no_such_setting") {
		t.Fatalf("expected an error that names the setting, actual %v", err)
	}
}
