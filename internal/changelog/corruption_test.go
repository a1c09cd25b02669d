package changelog

import (
	"bytes"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"pgfanout/internal/base/compression"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/format/entry"
)

func modifyFile(t testing.TB, filesystem vfs.FS, path string, modify func([]byte) []byte) {
	data, err := vfs.ReadFile(filesystem, path)
	requireNoError(t, err)
	requireNoError(t, vfs.ReplaceFile(filesystem, path, modify(data)))
}

func TestDamagedSegmentIsNamedAndNeverServed(t *testing.T) {
	original := vfstest.NewMemory()
	l, entries := createFilledLog(t, original)
	segments := l.getSyncedSegments()
	for seed := range 200 {
		random := newRandom(seed)
		filesystem := original.CloneAfterCrash(nil)
		damaged := segments[random.IntN(len(segments))]
		path := l.getSegmentPath(damaged)
		modifyFile(t, filesystem, path, func(data []byte) []byte {
			index := random.IntN(len(data))
			if seed%3 == 0 {
				return data[:index]
			}
			data[index] ^= 1 << random.IntN(8)
			return data
		})
		reopened, err := Open(filesystem, testDirectory, Options{})
		if err == nil {
			// A reader skips the payload of the first block of each later segment.
			if readErr := entries.compareRead(t, reopened, testStart.LSN); readErr != nil {
				requireErrorIs(t, readErr, ErrCorrupt)
			}
			err = reopened.Verify(t.Context())
		}
		var corruption *CorruptionError
		if !errors.As(err, &corruption) || corruption.Path != path {
			t.Fatalf("seed %d: expected corruption of %s, actual %v", seed, path, err)
		}
		if corruption.NextLSN != 0 {
			requireNoError(t, reopened.DeleteBefore(corruption.NextLSN))
			requireNoError(t, reopened.Verify(t.Context()))
			entries.requireContents(t, reopened, random, 0)
		}
		if reopened != nil {
			requireNoError(t, reopened.Close())
		}
	}
}

func TestMissingSegmentIsCorruption(t *testing.T) {
	original := vfstest.NewMemory()
	l, entries := createFilledLog(t, original)
	for _, missing := range l.getSyncedSegments() {
		filesystem := original.CloneAfterCrash(nil)
		requireNoError(t, filesystem.Remove(l.getSegmentPath(missing)))
		reopened, err := Open(filesystem, testDirectory, Options{IsReadOnly: true})
		if err == nil {
			err = entries.compareRead(t, reopened, testStart.LSN)
		}
		requireErrorIs(t, err, ErrCorrupt)
	}
}

func TestDamagedManifest(t *testing.T) {
	original := vfstest.NewMemory()
	l, _ := createFilledLog(t, original)
	openAfterIncrement := func(indexes ...int) (*Log, error) {
		filesystem := original.CloneAfterCrash(nil)
		modifyFile(t, filesystem, filepath.Join(testDirectory, manifestName), func(data []byte) []byte {
			for _, index := range indexes {
				data[index]++
			}
			return data
		})
		return Open(filesystem, testDirectory, Options{IsReadOnly: true})
	}
	for _, index := range []int{0, 8, 12, 16, 22, manifestCopySize + 22} {
		reopened, err := openAfterIncrement(index)
		requireNoError(t, err)
		requireEqual(t, "end with one damaged copy", reopened.GetEnd(), l.GetEnd())
	}
	_, err := openAfterIncrement(22, manifestCopySize+22)
	requireErrorIs(t, err, ErrCorrupt)
	if _, err := openAfterIncrement(8, manifestCopySize+8); errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "format version 5") {
		t.Fatalf("expected an error about the version, actual %v", err)
	}
}

func visitModelSeeds(add func(messages []byte)) {
	for seed := range 5 {
		random := newRandom(seed)
		add(bytes.Join(generateModel(random, 6).splitBuffers(random, 10), nil))
	}
}

func drainLog(t *testing.T, l *Log) error {
	reader, err := l.NewReader(t.Context(), l.GetFloor()+(l.GetEnd().LSN-l.GetFloor())/2)
	for err == nil {
		_, err = reader.Next(t.Context())
	}
	return err
}

// FuzzAppend checks that whatever Append accepts can be opened and read again.
func FuzzAppend(f *testing.F) {
	visitModelSeeds(func(messages []byte) { f.Add(messages, uint8(len(messages))) })
	f.Fuzz(func(t *testing.T, messages []byte, size uint8) {
		filesystem := vfstest.NewMemory()
		l := createTestLog(t, filesystem, Options{SegmentSize: int64(size), BlockSize: int(size), TailSize: 1})
		if l.Append(messages) != nil {
			return
		}
		requireNoError(t, l.Close())
		reopened := openTestLog(t, filesystem, Options{IsReadOnly: true})
		requireEqual(t, "end", reopened.GetEnd(), l.GetEnd())
		requireEqual(t, "read result", drainLog(t, reopened).Error(), "EOF")
	})
}

// FuzzOpen reads a log whose last block has valid checksums around arbitrary messages and is
// followed by arbitrary bytes, with an arbitrary first copy of the manifest.
func FuzzOpen(f *testing.F) {
	visitModelSeeds(func(messages []byte) { f.Add(messages, []byte{}, []byte(manifestMagic), true) })
	f.Add(encodeEmptyEntry(entry.Commit, 2000), []byte("tail"), (&manifest{syncedOffset: 50}).encodeCopy()[:40], false)
	f.Fuzz(func(t *testing.T, messages, suffix, manifestPrefix []byte, hasDefinitions bool) {
		filesystem := vfstest.NewMemory()
		first := segment{lsn: testStart.LSN}
		flags := blockFlags(0)
		if hasDefinitions {
			flags = flagDefinitions
		}
		data := definitions{state: testState}.encodeSegmentStart(first)
		block := encodeBlock(messages, flags, 2000)
		setBlockOffset(block, int64(len(data)))
		data = append(append(data, block...), suffix...)
		synced := manifest{syncedOffset: int64(len(data)), end: testStart}
		synced.end.LSN = 2000
		manifestFile := synced.encodeFile()
		copy(manifestFile[:manifestCopySize], manifestPrefix)
		requireNoError(t, errors.Join(filesystem.MkdirAll(testDirectory),
			vfs.ReplaceFile(filesystem, filepath.Join(testDirectory, first.getName()), data),
			vfs.ReplaceFile(filesystem, filepath.Join(testDirectory, manifestName), manifestFile)))
		l, err := Open(filesystem, testDirectory, Options{IsReadOnly: true})
		if err != nil {
			requireErrorIs(t, err, ErrCorrupt)
		} else if drainLog(t, l) == nil {
			t.Fatal("expected the read to end with io.EOF or an error")
		}
	})
}

// FuzzDecompress checks that a payload yields exactly the size in its header, or an error.
func FuzzDecompress(f *testing.F) {
	visitModelSeeds(func(messages []byte) { f.Add(compression.Compress(nil, messages), uint16(len(messages))) })
	f.Fuzz(func(t *testing.T, payload []byte, size uint16) {
		if messages, err := compression.Decompress(nil, payload, int(size)); err == nil {
			requireEqual(t, "size", len(messages), int(size))
		}
	})
}

func TestOpenRepairsTheDamagedManifestCopy(t *testing.T) {
	filesystem := vfstest.NewMemory()
	requireNoError(t, createTestLog(t, filesystem, Options{}).Close())
	for _, copyIndex := range []int{0, 1, 0} {
		modifyFile(t, filesystem, filepath.Join(testDirectory, manifestName), func(data []byte) []byte {
			data[copyIndex*manifestCopySize]++
			return data
		})
		requireNoError(t, openTestLog(t, filesystem, Options{}).Close())
	}
}
