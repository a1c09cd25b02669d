package copysource

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"pgfanout/internal/base/vfs"
)

// keyOverhead is the memory that a key occupies in a keySet besides its bytes.
const keyOverhead = 40

// keySet holds any number of distinct keys. Whenever those in memory exceed maxSize, it writes them to an
// unnamed file as a sorted run.
type keySet struct {
	directory     string
	keys          map[string]bool
	size, maxSize int

	seed         maphash.Seed
	file         *os.File // nil until the first run
	runOffsets   []int64  // of the start of each run, and of the end of the last
	spilledCount int64    // the sum of the lengths of the runs
}

func newKeySet(directory string, maxSize int) *keySet {
	return &keySet{directory: directory, keys: map[string]bool{}, maxSize: maxSize, runOffsets: []int64{0}, seed: maphash.MakeSeed()}
}

var errDamagedKeyFile = errors.New("the relay's temporary file of changed keys is damaged")

// hashKey returns the checksum that follows a key in the file, at offset.
func (s *keySet) hashKey(offset int64, key string) uint64 {
	return maphash.String(s.seed, key) ^ uint64(offset)
}

func (s *keySet) close() {
	if s.file != nil {
		_ = s.file.Close()
	}
}

func (s *keySet) addKey(key []byte) error {
	if s.keys[string(key)] {
		return nil
	}
	s.keys[string(key)] = true
	if s.size += len(key) + keyOverhead; s.size <= s.maxSize {
		return nil
	}
	return s.spillKeys()
}

func (s *keySet) spillKeys() (err error) {
	if s.file == nil {
		if s.file, err = vfs.CreateUnnamedFile(s.directory, "keys-"); err != nil {
			return err
		}
	}
	var run []byte
	for _, key := range slices.Sorted(maps.Keys(s.keys)) {
		run = append(binary.AppendUvarint(run, uint64(len(key))), key...)
		run = binary.LittleEndian.AppendUint64(run, s.hashKey(s.runOffsets[len(s.runOffsets)-1]+int64(len(run)), key))
	}
	s.runOffsets = append(s.runOffsets, s.runOffsets[len(s.runOffsets)-1]+int64(len(run)))
	s.spilledCount += int64(len(s.keys))
	clear(s.keys)
	s.size = 0
	_, err = s.file.Write(run)
	return err
}

// runCursor is a position in a sorted run.
type runCursor struct {
	key     string
	readKey func() (string, error) // returns io.EOF after the last
}

// openRuns returns a cursor before the first key of each run, and of the keys in memory.
func (s *keySet) openRuns() []*runCursor {
	remaining := slices.Sorted(maps.Keys(s.keys))
	cursors := []*runCursor{{readKey: func() (key string, err error) {
		if len(remaining) == 0 {
			return "", io.EOF
		}
		key, remaining = remaining[0], remaining[1:]
		return key, nil
	}}}
	for index, endOffset := range s.runOffsets[1:] {
		cursors = append(cursors, s.openRun(s.runOffsets[index], endOffset))
	}
	return cursors
}

func (s *keySet) openRun(offset, endOffset int64) *runCursor {
	const checksumSize = 8
	reader := bufio.NewReader(io.NewSectionReader(s.file, offset, endOffset-offset))
	return &runCursor{readKey: func() (string, error) {
		if offset == endOffset {
			return "", io.EOF
		}
		length, err := binary.ReadUvarint(reader)
		if err != nil || length > uint64(endOffset-offset) {
			return "", errDamagedKeyFile
		}
		stored := make([]byte, length+checksumSize)
		_, err = io.ReadFull(reader, stored)
		key := string(stored[:length])
		offset += int64(len(binary.AppendUvarint(nil, length)) + len(stored))
		if err != nil || binary.LittleEndian.Uint64(stored[length:]) != s.hashKey(offset-checksumSize, key) {
			return "", errDamagedKeyFile
		}
		return key, nil
	}}
}

// visitChunks passes each key to visit once, in ascending order and up to chunkLength at a time.
func (s *keySet) visitChunks(chunkLength int, visit func(keys []string) error) error {
	var queue []*runCursor // in descending order of key
	advanceCursor := func(cursor *runCursor) (err error) {
		if cursor.key, err = cursor.readKey(); errors.Is(err, io.EOF) {
			return nil
		}
		index, _ := slices.BinarySearchFunc(queue, cursor.key, func(other *runCursor, key string) int { return strings.Compare(key, other.key) })
		queue = slices.Insert(queue, index, cursor)
		return err
	}
	for _, cursor := range s.openRuns() {
		if err := advanceCursor(cursor); err != nil {
			return err
		}
	}
	var chunk []string
	for len(queue) > 0 {
		key := queue[len(queue)-1].key
		for len(queue) > 0 && queue[len(queue)-1].key == key {
			cursor := queue[len(queue)-1]
			queue = queue[:len(queue)-1]
			if err := advanceCursor(cursor); err != nil {
				return err
			}
		}
		if chunk = append(chunk, key); len(chunk) == chunkLength || len(queue) == 0 {
			if err := visit(chunk); err != nil {
				return err
			}
			chunk = chunk[:0]
		}
	}
	return nil
}
