package changelog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/format/entry"
)

// crashPoint is a filesystem after a power loss, with what the log had promised by then.
type crashPoint struct {
	filesystem *vfstest.Memory
	syncedLSN  pg.LSN // the end must be at or above it
	maxFloor   pg.LSN // the floor must be at or below it
}

// crashRecorder takes a crashPoint before each operation that modifies a filesystem.
type crashRecorder struct {
	mutex   sync.Mutex
	promise crashPoint
	points  []crashPoint
}

func startCrashRecorder(filesystem *vfstest.Memory, seed int, promise crashPoint) *crashRecorder {
	recorder := &crashRecorder{promise: promise}
	random := newRandom(seed)
	filesystem.SetHook(func(operation vfstest.Operation, _ string) error {
		if operation != vfstest.OperationRead && operation != vfstest.OperationOpen {
			recorder.updatePromise(func(promise *crashPoint) {
				promise.filesystem = filesystem.CloneAfterCrash(random)
				recorder.points = append(recorder.points, *promise)
			})
		}
		return nil
	})
	return recorder
}

func (r *crashRecorder) updatePromise(update func(*crashPoint)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.promise)
}

// runWorkload appends entries with random syncs and deletions until an operation fails.
func (r *crashRecorder) runWorkload(l *Log, entries model, random *rand.Rand) error {
	for _, buffer := range entries.splitBuffers(random, 12) {
		err := l.Append(buffer)
		switch draw := random.IntN(8); {
		case err == nil && draw < 2:
			endLSN := l.GetEnd().LSN
			if err = l.Sync(); err == nil {
				r.updatePromise(func(promise *crashPoint) { promise.syncedLSN = endLSN })
			}
		case err == nil && draw < 3:
			lsn := testStart.LSN + pg.LSN(random.Uint64N(uint64(l.GetEnd().LSN-testStart.LSN+1)))
			r.updatePromise(func(promise *crashPoint) { promise.maxFloor = max(promise.maxFloor, lsn) })
			err = l.DeleteBefore(lsn)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// requireRecovery opens the log at a crash point, checks the promises, and completes the log.
func (m model) requireRecovery(t *testing.T, point crashPoint, random *rand.Rand) {
	t.Helper()
	l := openTestLog(t, point.filesystem, generateOptions(random))
	if l.GetEnd().LSN < point.syncedLSN || l.GetFloor() > point.maxFloor {
		t.Fatalf("the log covers %s to %s, expected at least %s to %s", l.GetFloor(), l.GetEnd().LSN, point.maxFloor, point.syncedLSN)
	}
	m.requireContents(t, l, random, 1)
	point.filesystem.SetCapacity(1 << 30)
	appendBuffers(t, l, m.splitBuffers(random, 50))
	requireNoError(t, l.Close())
	l = openTestLog(t, point.filesystem.CloneAfterCrash(random), Options{IsReadOnly: true})
	requireEqual(t, "end", l.GetEnd().LSN, m.getEndLSN())
	m.requireContents(t, l, random, 1)
}

func runSeeds(t *testing.T, seedCount int, test func(t *testing.T, seed int, random *rand.Rand)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed, newRandom(seed))
		})
	}
}

var initialPromise = crashPoint{syncedLSN: testStart.LSN, maxFloor: testStart.LSN}

func TestPowerLossAtEveryOperation(t *testing.T) {
	var pointCount atomic.Int64
	t.Cleanup(func() { t.Logf("%d crash points", pointCount.Load()) })
	runSeeds(t, 16, func(t *testing.T, seed int, random *rand.Rand) {
		filesystem := vfstest.NewMemory()
		entries := generateModel(random, 25)
		requireNoError(t, createTestLog(t, filesystem, Options{}).Close())
		promise := initialPromise
		// The second round starts from a crash, so that recovery is interrupted too.
		for range 2 {
			recorder := startCrashRecorder(filesystem, seed, promise)
			l := openTestLog(t, filesystem, generateOptions(random))
			requireNoError(t, recorder.runWorkload(l, entries, random))
			requireNoError(t, l.Close())
			promise = recorder.points[random.IntN(len(recorder.points))]
			filesystem = promise.filesystem.CloneAfterCrash(nil)
			for _, point := range recorder.points {
				entries.requireRecovery(t, point, random)
			}
			pointCount.Add(int64(len(recorder.points)))
		}
	})
}

func TestFailedOperationsLoseNothingSynced(t *testing.T) {
	runSeeds(t, 250, func(t *testing.T, _ int, random *rand.Rand) {
		filesystem := vfstest.NewMemory()
		entries := generateModel(random, 25)
		l := createTestLog(t, filesystem, generateOptions(random))
		var operationCount atomic.Int64
		failedIndex := 1 + random.Int64N(60)
		filesystem.SetHook(func(vfstest.Operation, string) error {
			if operationCount.Add(1) == failedIndex {
				return syscall.EIO
			}
			return nil
		})
		recorder := &crashRecorder{promise: initialPromise}
		if err := errors.Join(recorder.runWorkload(l, entries, random), l.Close()); operationCount.Load() >= failedIndex {
			requireErrorIs(t, err, syscall.EIO)
		}
		filesystem.SetHook(nil)
		for _, recorder.promise.filesystem = range []*vfstest.Memory{filesystem.CloneAfterCrash(random), filesystem} {
			entries.requireRecovery(t, recorder.promise, random)
		}
	})
}

func TestFullDiskStopsOnlyIngestion(t *testing.T) {
	runSeeds(t, 80, func(t *testing.T, _ int, random *rand.Rand) {
		filesystem := vfstest.NewMemory()
		entries := generateModel(random, 60)
		l := createTestLog(t, filesystem, Options{SegmentSize: 1 << 20, BlockSize: 32 << random.IntN(6), TailSize: 1})
		filesystem.SetCapacity(2*manifestCopySize + l.GetSize() + random.Int64N(2000))
		recorder := &crashRecorder{promise: initialPromise}
		requireErrorIs(t, errors.Join(recorder.runWorkload(l, entries, random), l.Sync()), syscall.ENOSPC)
		requireErrorIs(t, l.Append(nil), syscall.ENOSPC)

		reader, err := l.NewReader(t.Context(), testStart.LSN)
		requireNoError(t, err)
		for checker := newStreamChecker(testStart.LSN); checker.endLSN < l.GetEnd().LSN; {
			messages, err := reader.Next(t.Context())
			requireNoError(t, errors.Join(err, entry.ForEachMessage(messages, checker.checkMessage)))
		}
		requireErrorIs(t, l.Close(), syscall.ENOSPC)
		recorder.promise.filesystem = filesystem
		entries.requireRecovery(t, recorder.promise, random)
	})
}

func TestPowerLossDuringCreateLeavesAWholeLogOrNone(t *testing.T) {
	runSeeds(t, 15, func(t *testing.T, seed int, random *rand.Rand) {
		filesystem := vfstest.NewMemory()
		old, entries := createFilledLog(t, filesystem)
		requireNoError(t, old.Close())
		recorder := startCrashRecorder(filesystem, seed, initialPromise)
		requireNoError(t, createTestLog(t, filesystem, Options{}).Close())
		for _, point := range recorder.points {
			if l, err := Open(point.filesystem, testDirectory, Options{IsReadOnly: true}); !errors.Is(err, ErrNoLog) {
				requireNoError(t, err)
				entries.requireContents(t, l, random, 0)
			}
		}
	})
}

func TestTruncateAfterIsExactAndAtomic(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, seed int, random *rand.Rand) {
		filesystem := vfstest.NewMemory()
		entries := generateModel(random, 25)
		l := createTestLog(t, filesystem, generateOptions(random))
		appendBuffers(t, l, entries.splitBuffers(random, 12))
		requireNoError(t, l.Close())
		end := testStart
		end.LSN--
		requireErrorIs(t, TruncateAfter(filesystem, testDirectory, end), ErrBelowFloor)
		end.LSN = testStart.LSN + pg.LSN(random.Uint64N(uint64(entries.getEndLSN()-testStart.LSN+1)))
		recorder := startCrashRecorder(filesystem, seed, crashPoint{syncedLSN: end.LSN, maxFloor: testStart.LSN})
		requireNoError(t, TruncateAfter(filesystem, testDirectory, end))
		filesystem.SetHook(nil)
		l = openTestLog(t, filesystem, Options{IsReadOnly: true})
		requireEqual(t, "end", l.GetEnd(), end)
		entries.requireContents(t, l, random, 3)
		for _, point := range recorder.points {
			entries.requireRecovery(t, point, random)
		}
	})
}
