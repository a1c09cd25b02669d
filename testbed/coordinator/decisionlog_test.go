package coordinator

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"pgfanout/internal/base/vfs"
	"pgfanout/internal/base/vfs/vfstest"
)

func openTestLog(t *testing.T, filesystem vfs.FS, compactionSize int) *decisionLog {
	t.Helper()
	if err := filesystem.MkdirAll("data"); err != nil {
		t.Fatal(err)
	}
	log, err := openDecisionLog(filesystem, "data", compactionSize)
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func mustRecordCommit(t *testing.T, log *decisionLog, key string) {
	t.Helper()
	if err := log.recordCommit(key); err != nil {
		t.Error(err)
	}
}

func TestRecordedCommitsSurvivePowerLossAtEveryOperation(t *testing.T) {
	const compactionSize, pendingCount = 200, 5
	filesystem := vfstest.NewMemory()
	random := rand.New(rand.NewPCG(1, 0))
	log := openTestLog(t, filesystem, compactionSize)
	var pending []string
	filesystem.SetHook(func(operation vfstest.Operation, _ string) error {
		recovered := openTestLog(t, filesystem.CloneAfterCrash(random), compactionSize)
		for _, key := range pending {
			if !slices.Contains(recovered.listCommitted(), key) || recovered.id != log.id {
				t.Fatalf("power loss before %s lost commit %s or log ID %s", operation, key, log.id)
			}
		}
		return nil
	})
	for index := range 500 {
		key := fmt.Sprint("payment:", index)
		mustRecordCommit(t, log, key)
		if pending = append(pending, key); len(pending) > pendingCount {
			log.forgetCommit(pending[0])
			pending = pending[1:]
		}
	}
	if contents, err := vfs.ReadFile(filesystem, log.path); err != nil || len(contents) > 3*compactionSize {
		t.Errorf("expected a compacted log, actual %d bytes, error %v", len(contents), err)
	}
	if err := log.closeFile(); err != nil {
		t.Fatal(err)
	}
	if actual := openTestLog(t, filesystem.CloneAfterCrash(nil), compactionSize).listCommitted(); !slices.Equal(actual, pending) {
		t.Errorf("expected commits %v, actual %v", pending, actual)
	}
}

func TestConcurrentCommitsShareOneSync(t *testing.T) {
	const commitCount = 50
	filesystem := vfstest.NewMemory()
	log := openTestLog(t, filesystem, defaultCompactionSize)
	syncCount := 0
	filesystem.SetHook(func(operation vfstest.Operation, _ string) error {
		if operation == vfstest.OperationSync {
			syncCount++
			waitUntil(t, "all commits are queued", func() bool { return len(log.listCommitted()) == commitCount })
		}
		return nil
	})
	var commits sync.WaitGroup
	for index := range commitCount {
		commits.Go(func() { mustRecordCommit(t, log, fmt.Sprint(index)) })
	}
	commits.Wait()
	durable := openTestLog(t, filesystem.CloneAfterCrash(nil), defaultCompactionSize).listCommitted()
	if syncCount > 2 || len(durable) != commitCount {
		t.Errorf("expected %d commits in at most 2 syncs, actual %d in %d", commitCount, len(durable), syncCount)
	}
}

func TestFailedWriteIsPermanent(t *testing.T) {
	filesystem := vfstest.NewMemory()
	log := openTestLog(t, filesystem, defaultCompactionSize)
	for _, capacity := range []int64{0, 1 << 20} {
		filesystem.SetCapacity(capacity)
		if err := log.recordCommit("a"); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("capacity %d: expected ENOSPC, actual %v", capacity, err)
		}
	}
}

var sampleLog = slices.Concat(formatLine([]string{logVersion, "id", "+a"}), formatLine([]string{"+b", "-a"}), formatLine([]string{"+c"}))

func TestDamageBeforeLastLineIsAnError(t *testing.T) {
	for _, token := range []string{"+a", "+b", "+c"} {
		committed := map[string]struct{}{}
		_, err := parseLog(bytes.Replace(sampleLog, []byte(token), []byte("+x"), 1), committed)
		if isLast := token == "+c"; errors.Is(err, errCorruptLog) == isLast || isLast && len(committed) != 1 {
			t.Errorf("damaged token %s: commits %v, error %v", token, committed, err)
		}
	}
}

func FuzzParseLog(f *testing.F) {
	f.Add(sampleLog)
	f.Fuzz(func(t *testing.T, contents []byte) {
		if id, err := parseLog(contents, map[string]struct{}{}); (id == "") != errors.Is(err, errCorruptLog) {
			t.Fatalf("expected an ID or errCorruptLog, actual %q and %v", id, err)
		}
	})
}
