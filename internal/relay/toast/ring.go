package toast

import (
	"os"
	"sync"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/format/entry"
)

const (
	maxRingSize       = 128 << 20
	maxRingValueCount = 64 << 10
)

type valueKey struct{ relationOID, valueOID pg.OID }

// ringValue locates a value. Its position counts all bytes that the ring has received or skipped.
type ringValue struct {
	key       valueKey
	recordLSN pg.LSN // of the row that has written it
	position  int64
	size      int
	checksum  uint32
}

// ring keeps the latest values in an unnamed file of capacity bytes. It is safe for concurrent use.
type ring struct {
	directory string
	capacity  int64

	mutex       sync.Mutex
	file        *os.File // nil before the first value
	endPosition int64
	values      map[valueKey]ringValue
	queue       []ringValue // oldest first; includes those that a later value of the same key has replaced
}

// addValue replaces any value with the same key, even if it fails or stored is too large.
func (r *ring) addValue(key valueKey, recordLSN pg.LSN, stored []byte) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.values, key)
	size := int64(len(stored))
	if size > min(maxCollectedSize, r.capacity) {
		return nil
	}
	if r.file == nil {
		if r.file, err = vfs.CreateUnnamedFile(r.directory, "toast-"); err != nil {
			return err
		}
		r.values = map[valueKey]ringValue{}
	}
	if remainingSize := r.capacity - r.endPosition%r.capacity; size > remainingSize {
		r.endPosition += remainingSize
	}
	value := ringValue{key: key, recordLSN: recordLSN, position: r.endPosition, size: len(stored), checksum: codec.ComputeChecksum(stored)}
	r.endPosition += size
	for ; len(r.queue) > 0 && (r.queue[0].position < r.endPosition-r.capacity || len(r.queue) >= maxRingValueCount); r.queue = r.queue[1:] {
		if oldest := r.queue[0]; r.values[oldest.key] == oldest {
			delete(r.values, oldest.key)
		}
	}
	if _, err = r.file.WriteAt(stored, value.position%r.capacity); err != nil {
		return err
	}
	r.values[key], r.queue = value, append(r.queue, value)
	return nil
}

// findValue returns nil unless the ring has an intact copy of the value.
func (r *ring) findValue(reference entry.ToastReference) []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	value, isFound := r.values[valueKey{reference.RelationOID, reference.ValueOID}]
	if !isFound || value.recordLSN > reference.RecordLSN || value.size != reference.StoredSize {
		return nil
	}
	stored := make([]byte, value.size)
	if _, err := r.file.ReadAt(stored, value.position%r.capacity); err != nil || codec.ComputeChecksum(stored) != value.checksum {
		return nil
	}
	return stored
}

// removeValues empties the ring and frees its file.
func (r *ring) removeValues() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file != nil {
		_ = r.file.Close() // its contents are no longer needed
	}
	r.file, r.values, r.queue, r.endPosition = nil, nil, nil, 0
}
