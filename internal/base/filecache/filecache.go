// Package filecache parses a file again only when its contents have changed. It compares the contents, because
// the size and the modification time can miss a change.
package filecache

import (
	"bytes"
	"os"
	"sync"
	"sync/atomic"
)

// Cache holds the result for the contents that it has read last. The zero value is empty. It is safe for concurrent use.
type Cache[T any] struct {
	latest atomic.Pointer[result[T]]
}

type result[T any] struct {
	path     string
	contents []byte
	value    T
	err      error
}

var readBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Load returns the result of parse for the present contents of path, or the error of reading it. The callers share
// that result, and must not modify it.
func (c *Cache[T]) Load(path string, parse func(path string, contents []byte) (T, error)) (value T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return value, err
	}
	defer file.Close()
	buffer := readBuffers.Get().(*bytes.Buffer)
	defer readBuffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(file); err != nil {
		return value, err
	}
	latest := c.latest.Load()
	if latest == nil || latest.path != path || !bytes.Equal(latest.contents, buffer.Bytes()) {
		latest = &result[T]{path: path, contents: bytes.Clone(buffer.Bytes())}
		latest.value, latest.err = parse(path, latest.contents)
		c.latest.Store(latest)
	}
	return latest.value, latest.err
}
