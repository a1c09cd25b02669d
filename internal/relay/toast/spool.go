package toast

import (
	"fmt"
	"os"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/vfs"
)

// maxBufferedSize is the size above which a value waits in a file for its row's share of memory.
const maxBufferedSize = 64 << 10

// spool holds the stored form of one value.
type spool struct {
	buffer   []byte
	file     *os.File // nil if buffer has the value
	size     int
	checksum uint32
}

func newSpool(directory string, size int) (*spool, error) {
	if size <= maxBufferedSize {
		return &spool{buffer: make([]byte, 0, size)}, nil
	}
	file, err := vfs.CreateUnnamedFile(directory, "toast-")
	return &spool{file: file}, err
}

func (s *spool) Write(data []byte) (int, error) {
	if s.file == nil {
		s.buffer = append(s.buffer, data...)
		return len(data), nil
	}
	s.size += len(data)
	s.checksum = codec.UpdateChecksum(s.checksum, data)
	return s.file.Write(data)
}

func (s *spool) readAll() ([]byte, error) {
	if s.file == nil {
		return s.buffer, nil
	}
	data := largerow.GrowBuffer(nil, s.size)[:s.size]
	if _, err := s.file.ReadAt(data, 0); err != nil {
		return nil, err
	}
	if actual := codec.ComputeChecksum(data); actual != s.checksum {
		return nil, fmt.Errorf("file %s is corrupt: expected checksum %08x, actual %08x", s.file.Name(), s.checksum, actual)
	}
	return data, nil
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close() // its contents are no longer needed
	}
}
