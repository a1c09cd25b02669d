package vfstest

import (
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// fileWrite stores data at offset, or truncates a file to offset.
type fileWrite struct {
	offset       int64
	data         []byte
	isTruncation bool
}

func (w fileWrite) applyTo(contents []byte) []byte {
	end := int(w.offset) + len(w.data)
	if end > len(contents) {
		contents = append(contents, make([]byte, end-len(contents))...)
	}
	if w.isTruncation {
		return contents[:end]
	}
	copy(contents[w.offset:], w.data)
	return contents
}

func (n *node) applyWrite(write fileWrite) {
	n.data = write.applyTo(n.data)
	n.unsyncedWrites = append(n.unsyncedWrites, write)
}

type memoryFile struct {
	filesystem *Memory
	node       *node
	path       string
	isWritable bool
	isClosed   bool  // guarded by filesystem.mutex
	offset     int64 // of the next Read or Write
}

func (f *memoryFile) runOperation(operation Operation, action func() error) error {
	return f.filesystem.runOperation(operation, f.path, func() error {
		switch {
		case f.isClosed:
			return fs.ErrClosed
		case !f.isWritable && (operation == OperationWrite || operation == OperationTruncate):
			return syscall.EBADF
		}
		return action()
	})
}

func (f *memoryFile) ReadAt(dst []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationRead, func() error {
		if offset < 0 {
			return syscall.EINVAL
		}
		count = copy(dst, f.node.data[min(offset, int64(len(f.node.data))):])
		return nil
	})
	if err == nil && count < len(dst) {
		err = io.EOF
	}
	return count, err
}

func (f *memoryFile) Read(dst []byte) (int, error) {
	count, err := f.ReadAt(dst, f.offset)
	f.offset += int64(count)
	if count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *memoryFile) WriteAt(src []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationWrite, func() error {
		maxSize := int64(len(f.node.data)) + f.filesystem.getAvailableSize()
		count = int(max(0, min(int64(len(src)), maxSize-offset)))
		if count > 0 {
			f.node.applyWrite(fileWrite{offset: offset, data: slices.Clone(src[:count])})
		}
		if count < len(src) {
			return syscall.ENOSPC
		}
		return nil
	})
	return count, err
}

func (f *memoryFile) Write(src []byte) (int, error) {
	count, err := f.WriteAt(src, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *memoryFile) Truncate(size int64) error {
	return f.runOperation(OperationTruncate, func() error {
		f.node.applyWrite(fileWrite{offset: size, isTruncation: true})
		return nil
	})
}

func (f *memoryFile) Sync() error {
	return f.runOperation(OperationSync, func() error {
		for _, write := range f.node.unsyncedWrites {
			f.node.syncedData = write.applyTo(f.node.syncedData)
		}
		f.node.unsyncedWrites = nil
		return nil
	})
}

func (f *memoryFile) GetSize() (int64, error) {
	f.filesystem.mutex.Lock()
	defer f.filesystem.mutex.Unlock()
	return int64(len(f.node.data)), nil
}

func (f *memoryFile) Close() error {
	f.filesystem.mutex.Lock()
	defer f.filesystem.mutex.Unlock()
	if f.isClosed {
		return &fs.PathError{Op: "close", Path: f.path, Err: fs.ErrClosed}
	}
	f.isClosed = true
	return nil
}
