package verify

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"

	"pgfanout/internal/base/codec"
)

const (
	maxBatchKeyCount = 50000
	maxBatchSize     = 8 << 20
	checksumLength   = 8
)

// keyFile is a queue of keys in an unlinked temporary file. Keys are text, so NUL separates them. Each
// follows the hexadecimal checksum of all keys up to it.
type keyFile struct {
	file     *os.File
	writer   *bufio.Writer
	reader   *bufio.Reader
	keyCount int

	writtenChecksum, readChecksum uint32
}

func newKeyFile() (*keyFile, error) {
	file, err := os.CreateTemp("", "pgfanout-verify-")
	if err != nil {
		return nil, fmt.Errorf("%w; set TMPDIR to a writable directory", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &keyFile{file: file, writer: bufio.NewWriter(file)}, nil
}

func (f *keyFile) close() { _ = f.file.Close() } // the contents are no longer needed

func (f *keyFile) add(key string) error {
	f.keyCount++
	f.writtenChecksum = codec.UpdateChecksum(f.writtenChecksum, []byte(key))
	_, err := f.writer.WriteString(formatChecksum(f.writtenChecksum) + key + "\x00")
	return err
}

// rewind ends the calls of add, and makes readKey start at the first key.
func (f *keyFile) rewind() error {
	f.reader = bufio.NewReader(io.NewSectionReader(f.file, 0, math.MaxInt64))
	f.readChecksum = 0
	return f.writer.Flush()
}

func (f *keyFile) readKey() (string, error) {
	record, err := f.reader.ReadString(0)
	if err != nil {
		return "", err
	}
	record = strings.TrimSuffix(record, "\x00")
	key := record[min(checksumLength, len(record)):]
	if f.readChecksum = codec.UpdateChecksum(f.readChecksum, []byte(key)); !strings.HasPrefix(record, formatChecksum(f.readChecksum)) {
		return "", errors.New("a temporary file of keys in TMPDIR is damaged: checksum mismatch")
	}
	return key, nil
}

func formatChecksum(checksum uint32) string { return fmt.Sprintf("%0*x", checksumLength, checksum) }

// forEachKey passes all keys to visit, in the order of add.
func (f *keyFile) forEachKey(visit func(key string) error) error {
	if err := f.rewind(); err != nil {
		return err
	}
	for range f.keyCount {
		key, err := f.readKey()
		if err == nil {
			err = visit(key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// forEachBatch is forEachKey for batches of bounded size.
func (f *keyFile) forEachBatch(process func(keys []string) error) error {
	var keys []string
	size := 0
	remainingCount := f.keyCount
	return f.forEachKey(func(key string) error {
		keys = append(keys, key)
		size += len(key)
		remainingCount--
		if remainingCount > 0 && size < maxBatchSize && len(keys) < maxBatchKeyCount {
			return nil
		}
		err := process(keys)
		keys = nil
		size = 0
		return err
	})
}
