package pgserver

import (
	"path/filepath"
	"testing"
	"time"
)

func createSemaphore(t *testing.T, directory string, permitCount int, maxDuration time.Duration) *semaphore {
	s, err := newSemaphore(directory, permitCount, maxDuration)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func countHeldPermits(t *testing.T, directory string) (heldCount int) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range paths {
		file, err := tryLockFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if file == nil {
			heldCount++
		} else {
			_ = file.Close()
		}
	}
	return heldCount
}

func TestTestAndItsSubtestsShareOnePermit(t *testing.T) {
	directory := t.TempDir()
	s := createSemaphore(t, directory, 3, time.Hour)
	acquireOnlyPermit := func(t *testing.T) {
		if err := s.acquireForTest(t); err != nil {
			t.Fatal(err)
		}
		if heldCount := countHeldPermits(t, directory); heldCount != 1 {
			t.Errorf("held permits: expected 1, actual %d", heldCount)
		}
	}
	t.Run("holder", func(t *testing.T) {
		acquireOnlyPermit(t)
		acquireOnlyPermit(t)
		t.Run("nested/subtest", acquireOnlyPermit)
	})
	if heldCount := countHeldPermits(t, directory); heldCount != 0 {
		t.Errorf("held permits after the test: expected 0, actual %d", heldCount)
	}
}

// Each semaphore opens the files itself, like another process.
func TestUnreleasedPermitBlocksUntilItExpires(t *testing.T) {
	const maxDuration = 200 * time.Millisecond
	directory, startTime := t.TempDir(), time.Now()
	for range 2 {
		release, err := createSemaphore(t, directory, 1, maxDuration).acquire()
		if err != nil {
			t.Fatal(err)
		}
		defer release()
	}
	if elapsed := time.Since(startTime); elapsed < maxDuration {
		t.Errorf("wait for the only permit: expected at least %s, actual %s", maxDuration, elapsed)
	}
}
