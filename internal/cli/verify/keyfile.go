package verify

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
)

const (
	maxBatchKeyCount = 50000
	maxBatchSize     = 8 << 20
)

// keyFile is a queue of keys in an unlinked temporary file. Keys are text, so NUL separates them.
type keyFile struct {
	file   *os.File
	writer *bufio.Writer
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

func (f *keyFile) close() error { return f.file.Close() }

func (f *keyFile) add(key string) error {
	_, err := f.writer.WriteString(key + "\x00")
	return err
}

// forEachBatch passes all keys to process, in the order of add.
func (f *keyFile) forEachBatch(process func(keys []string) error) error {
	if err := f.writer.Flush(); err != nil {
		return err
	}
	if _, err := f.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	reader := bufio.NewReader(f.file)
	for {
		keys, err := readBatch(reader)
		if err != nil || len(keys) == 0 {
			return err
		}
		if err := process(keys); err != nil {
			return err
		}
	}
}

func readBatch(reader *bufio.Reader) (keys []string, err error) {
	for size := 0; size < maxBatchSize && len(keys) < maxBatchKeyCount; {
		key, err := reader.ReadString(0)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		keys, size = append(keys, key[:len(key)-1]), size+len(key)
	}
	return keys, nil
}
