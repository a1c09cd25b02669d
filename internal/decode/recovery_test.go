package decode

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/decode/wal"
	"pgfanout/testbed/pgserver"
)

// reference is a recording and the output of an uninterrupted decoder.
type reference struct {
	*fixture
	expected []byte
}

func newReference(f *fixture) reference { return reference{f, f.decodeAll().messages} }

// withTest returns a reference that reports to another test.
func (r reference) withTest(t testing.TB) reference {
	f := *r.fixture
	f.t = t
	return reference{&f, r.expected}
}

// requireSuffix decodes the remainder, and requires that a restored run continues the expected output at offset.
func (r reference) requireSuffix(restored *run, offset int) {
	r.t.Helper()
	requireNoError(r.t, restored.feedRemainder())
	if !bytes.Equal(r.expected[offset:], restored.messages) {
		r.t.Fatalf("the output from offset %d differs: expected %d bytes, actual %d", offset, len(r.expected)-offset, len(restored.messages))
	}
}

func drawSize(random *rand.Rand, maxExponent int) int {
	return 1 + random.IntN(1<<random.IntN(maxExponent+1))
}

func TestOutputIsIndependentOfFeedsBuffersAndRestarts(t *testing.T) {
	t.Parallel()
	f := newReference(recordMixedWorkload(t, pgserver.Options{}))
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := f.startRun(vfstest.NewMemory(), int64(drawSize(random, 20)))
		maxExponent := 6 + int(seed)
		for len(r.getRemainingWAL()) > 0 {
			requireNoError(t, r.feedBytes(drawSize(random, maxExponent)))
			if usage := r.GetStatistics().BufferedBytes; usage > r.options.BufferSize {
				t.Fatalf("seed %d: %d bytes are buffered with a budget of %d", seed, usage, r.options.BufferSize)
			}
			switch random.IntN(4 + len(f.wal)>>maxExponent) {
			case 0:
				r.streamLSN = r.Rewind()
			case 1:
				requireNoError(t, r.commitCheckpoint())
			case 2:
				requireNoError(t, errors.Join(r.commitCheckpoint(), r.Close(), r.restore()))
			}
		}
		f.requireSuffix(r, 0)
		r.requireNothingHeld()
	}
}

// recordSpillingWorkload records little WAL, in which transactions of many sizes overlap.
func recordSpillingWorkload(t testing.TB) reference {
	f := startFixture(t, pgserver.Options{}, `
	CREATE TABLE items (id int, body text); ALTER TABLE items ALTER body SET STORAGE EXTERNAL
	CREATE PROCEDURE write(row_count int, length int) BEGIN ATOMIC
		INSERT INTO items SELECT i, repeat(i::text, length) FROM generate_series(1, row_count) i; END
	CHECKPOINT`)
	f.runScript(`
	a> BEGIN; CALL write(4, 1500); SAVEPOINT s; CALL write(2, 9000)
	b> BEGIN; CALL write(9, 1000)
	CALL write(5, 12000)
	c> BEGIN; CALL write(3, 1900); PREPARE TRANSACTION 'held'
	a> ROLLBACK TO s; CALL write(2, 1000)
	c> BEGIN; CALL write(9, 9000); ROLLBACK
	b> CALL write(9, 500)
	CALL write(9, 9000)
	a> COMMIT
	CALL write(9, 5000)
	b> COMMIT
	COMMIT PREPARED 'held'
	CALL write(3, 9000)`)
	return newReference(f)
}

func TestRecovery(t *testing.T) {
	t.Parallel()
	f := recordSpillingWorkload(t)
	for name, test := range map[string]func(reference){
		"PowerLoss": checkPowerLoss, "FailedOperation": checkFailedOperation, "Corruption": checkCorruption,
		"PeerCopy": checkPeerCopy, "InvalidStream": checkInvalidStream, "CheckpointOrder": checkCheckpointOrder,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(f.withTest(t))
		})
	}
}

// checkpointedRun feeds a run in random steps, and commits each checkpoint some steps after its start.
type checkpointedRun struct {
	*run
	offsetByLSN  map[uint64]int // the output's length at each checkpoint
	committedLSN uint64
}

func (r *checkpointedRun) feedWithCheckpoints(random *rand.Rand) (err error) {
	var pending *Checkpoint
	for len(r.getRemainingWAL()) > 0 && err == nil {
		switch err = r.feedBytes(1 + random.IntN(12000)); {
		case err != nil || random.IntN(2) == 0:
		case pending == nil:
			r.offsetByLSN[uint64(r.GetPosition().LSN)] = len(r.messages)
			pending, err = r.StartCheckpoint()
		default:
			if err = pending.Commit(); err == nil {
				r.committedLSN = uint64(pending.Position.LSN)
				pending = nil
			}
		}
	}
	return err
}

// requireRecovery restores a filesystem that r wrote, and requires the expected output from there.
func (r *checkpointedRun) requireRecovery(f reference, filesystem vfs.FS) {
	restored := f.newRun(filesystem, 0)
	if err := restored.restore(); !errors.Is(err, ErrNoCheckpoint) || r.committedLSN != 0 {
		requireNoError(f.t, err)
		offset, isKnown := r.offsetByLSN[uint64(restored.streamLSN)]
		if !isKnown || uint64(restored.streamLSN) < r.committedLSN {
			f.t.Fatalf("restored at %s, which is no checkpoint from 0x%X on", restored.streamLSN, r.committedLSN)
		}
		f.requireSuffix(restored, offset)
	}
}

func startCheckpointedRun(f reference, filesystem vfs.FS, random *rand.Rand) *checkpointedRun {
	return &checkpointedRun{run: f.startRun(filesystem, int64(4096+random.IntN(30000))), offsetByLSN: map[uint64]int{}}
}

func checkPowerLoss(f reference) {
	for seed, crashCount := uint64(0), 0; crashCount < 2000; seed++ {
		random := rand.New(rand.NewPCG(seed, 1))
		filesystem := vfstest.NewMemory()
		r := startCheckpointedRun(f, filesystem, random)
		filesystem.SetHook(func(operation vfstest.Operation, _ string) error {
			if operation != vfstest.OperationRead {
				crashCount++
				r.requireRecovery(f, filesystem.CloneAfterCrash(random))
			}
			return nil
		})
		requireNoError(f.t, r.feedWithCheckpoints(random))
		filesystem.SetHook(nil)
		f.requireSuffix(r.run, 0)
		requireNoError(f.t, r.commitCheckpoint())
		if names, _ := filesystem.List(testDirectory); len(names) != 1 {
			f.t.Fatalf("seed %d: files %v remain after all transactions ended", seed, names)
		}
	}
}

func checkFailedOperation(f reference) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 2))
		filesystem := vfstest.NewMemory()
		r := startCheckpointedRun(f, filesystem, random)
		remainingCount := random.IntN(300)
		filesystem.SetHook(func(vfstest.Operation, string) error {
			if remainingCount--; remainingCount == -1 {
				return syscall.ENOSPC
			}
			return nil
		})
		if err := r.feedWithCheckpoints(random); !errors.Is(err, syscall.ENOSPC) || !bytes.HasPrefix(f.expected, r.messages) {
			f.t.Fatalf("seed %d: expected ENOSPC after a prefix of the output, actual %v", seed, err)
		}
		requireNoError(f.t, r.Close())
		r.requireRecovery(f, filesystem)
		r.requireRecovery(f, filesystem.CloneAfterCrash(random))
	}
}

// startSpilledRun returns a run that has committed a checkpoint with spilled transactions.
func startSpilledRun(f reference, filesystem vfs.FS) *run {
	r := f.startRun(filesystem, 8192)
	for r.GetStatistics().PreparedTransactionCount == 0 {
		requireNoError(f.t, r.feedBytes(500))
	}
	requireNoError(f.t, r.commitCheckpoint())
	return r
}

func checkCorruption(f reference) {
	original := vfstest.NewMemory()
	offset := len(startSpilledRun(f, original).messages)
	names, _ := original.List(testDirectory)
	detectedCounts := map[string]int{}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 3))
		filesystem := original.CloneAfterCrash(nil)
		path := filepath.Join(testDirectory, names[random.IntN(len(names))])
		contents, err := vfs.ReadFile(filesystem, path)
		requireNoError(f.t, err)
		if index := random.IntN(len(contents)); seed%10 == 0 {
			contents = contents[:index]
		} else {
			contents[index] ^= 1 << random.IntN(8)
		}
		requireNoError(f.t, vfs.ReplaceFile(filesystem, path, contents))
		if seed == 0 {
			requireNoError(f.t, filesystem.Remove(filepath.Join(testDirectory, names[1])))
		}
		r := f.newRun(filesystem, 0)
		if err = r.restore(); err == nil {
			err = r.feedRemainder()
		}
		// A changed byte that belongs to an ended transaction is never read.
		if err == nil && strings.Contains(path, spillFilePrefix) {
			f.requireSuffix(r, offset)
		} else if detectedCounts[path]++; !errors.Is(err, ErrCorrupt) || !bytes.HasPrefix(f.expected[offset:], r.messages) {
			f.t.Fatalf("seed %d, %s: expected ErrCorrupt after a prefix of the output, actual %v", seed, path, err)
		}
	}
	if len(detectedCounts) < 2 {
		f.t.Fatalf("expected errors from the checkpoint and from a spill file, actual %v", detectedCounts)
	}

	contents, _ := vfs.ReadFile(original, filepath.Join(testDirectory, checkpointFileName))
	contents[len(checkpointMagic)]++
	contents = contents[:len(contents)-4]
	if _, err := checkCheckpoint(binary.LittleEndian.AppendUint32(contents, codec.ComputeChecksum(contents))); err == nil || errors.Is(err, ErrCorrupt) {
		f.t.Fatalf("expected an error for an unknown format version, actual %v", err)
	}
}

func checkPeerCopy(f reference) {
	source := startSpilledRun(f, vfstest.NewMemory())
	offset := len(source.messages)
	position, files, err := source.OpenCheckpointFiles()
	requireNoError(f.t, err)
	requireNoError(f.t, errors.Join(source.feedRemainder(), source.commitCheckpoint()))

	filesystem := vfstest.NewMemory()
	requireNoError(f.t, filesystem.MkdirAll(testDirectory))
	for _, file := range files {
		requireNoError(f.t, vfs.WriteFile(filesystem, filepath.Join(testDirectory, file.Name), func(w io.Writer) error {
			_, err := io.CopyN(w, file.File, file.Size)
			return errors.Join(err, file.File.Close())
		}))
	}
	peer := f.newRun(filesystem, 0)
	requireNoError(f.t, peer.restore())
	if peer.GetPosition() != position {
		f.t.Fatalf("expected position %v, actual %v", position, peer.GetPosition())
	}
	f.requireSuffix(peer, offset)
}

func checkInvalidStream(f reference) {
	r := f.startRun(vfstest.NewMemory(), 0)
	damaged := bytes.Clone(f.wal)
	clear(damaged[len(damaged)/2:][:1000])
	if err := r.feedData(r.streamLSN, damaged); !errors.Is(err, wal.ErrInvalid) {
		f.t.Fatalf("expected wal.ErrInvalid, actual %v", err)
	}
	r.streamLSN = r.Rewind()
	f.requireSuffix(r, 0)
}

func checkCheckpointOrder(f reference) {
	filesystem := vfstest.NewMemory()
	r := startSpilledRun(f, filesystem)
	older, err := r.StartCheckpoint()
	requireNoError(f.t, errors.Join(err, r.feedRemainder(), r.commitCheckpoint(), older.Commit(), r.Close(), r.restore()))
	if len(r.getRemainingWAL()) > 0 {
		f.t.Fatalf("the checkpoint at %s replaced a later one", older.Position.LSN)
	}
	f.startRun(filesystem, 0)
	if err := r.restore(); !errors.Is(err, ErrNoCheckpoint) {
		f.t.Fatalf("expected ErrNoCheckpoint after New, actual %v", err)
	}
}
