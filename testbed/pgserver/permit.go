package pgserver

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	// permitCountVariable holds the number of tests with servers that may run at once, in all processes with the same
	// TMPDIR. If it is unset, only the flags -p and -parallel limit them. scripts/run-tests sets it.
	permitCountVariable = "PGFANOUT_TEST_PERMITS"
	// maxPermitDuration excludes a deadlock, such as that of a holder that calls t.Parallel and thereby waits for a test
	// without a permit. A test that runs for longer continues without its permit.
	maxPermitDuration = 5 * time.Minute
)

var getSharedSemaphore = sync.OnceValues(func() (*semaphore, error) {
	value := os.Getenv(permitCountVariable)
	if value == "" {
		return nil, nil
	}
	permitCount, err := strconv.Atoi(value)
	if err != nil || permitCount < 1 {
		return nil, fmt.Errorf("%s: expected a positive integer, actual %q", permitCountVariable, value)
	}
	return newSemaphore(filepath.Join(os.TempDir(), fmt.Sprintf("pgfanout-permits-%d", os.Geteuid())), permitCount, maxPermitDuration)
})

// AcquirePermit precedes the start of a test's first server and of its timeouts, and follows t.Parallel. It skips the test in
// `go test -short`, and otherwise waits for a permit, which covers the test's subtests and is released after its cleanup.
func AcquirePermit(t testing.TB) {
	t.Helper()
	SkipIfShort(t)
	shared, err := getSharedSemaphore()
	if err == nil && shared != nil {
		err = shared.acquireForTest(t)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// semaphore is shared between processes. A permit is the lock of a file, so the exit of a process releases its permits.
type semaphore struct {
	directory   string
	permitCount int
	maxDuration time.Duration
	// queue admits one goroutine at a time to the polling loop, in the order of arrival.
	queue chan struct{}
	// acquisitions maps the name of each test that has requested a permit to a function that returns once it has one.
	acquisitions sync.Map
}

func newSemaphore(directory string, permitCount int, maxDuration time.Duration) (*semaphore, error) {
	return &semaphore{directory: directory, permitCount: permitCount, maxDuration: maxDuration, queue: make(chan struct{}, 1)}, os.MkdirAll(directory, 0o755)
}

// acquireForTest acquires no second permit for a test, or for a subtest of a holder.
func (s *semaphore) acquireForTest(t testing.TB) error {
	for name := t.Name(); strings.Contains(name, "/"); {
		name = name[:strings.LastIndex(name, "/")]
		if _, isHeld := s.acquisitions.Load(name); isHeld {
			return nil
		}
	}
	acquireOnce, _ := s.acquisitions.LoadOrStore(t.Name(), sync.OnceValue(func() error {
		release, err := s.acquire()
		if err != nil {
			return err
		}
		t.Cleanup(func() {
			s.acquisitions.Delete(t.Name())
			release()
		})
		return nil
	}))
	return acquireOnce.(func() error)()
}

func (s *semaphore) acquire() (release func(), err error) {
	s.queue <- struct{}{}
	defer func() { <-s.queue }()
	for ; ; time.Sleep(pollInterval) {
		for index := range s.permitCount {
			file, err := tryLockFile(filepath.Join(s.directory, strconv.Itoa(index)))
			if err != nil {
				return nil, fmt.Errorf("acquire permit %d in %s: %w", index, s.directory, err)
			}
			if file != nil {
				unlock := sync.OnceFunc(func() { _ = file.Close() })
				timer := time.AfterFunc(s.maxDuration, unlock)
				return func() { timer.Stop(); unlock() }, nil
			}
		}
	}
}

// tryLockFile returns nil if the file is locked already.
func tryLockFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDONLY, 0o644)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		return file, nil
	}
	_ = file.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, nil
	}
	return nil, err
}
