package wal

import "golang.org/x/sys/cpu"

// computeChecksum equals computePortableChecksum. A typical record has under 100 bytes, for which two
// calls of hash/crc32 cost more in dispatch and alignment than in computation; see
// journal/decisions/decode-speed.md. That package is faster for long records.
func computeChecksum(record []byte) uint32 {
	if len(record) < 1024 && cpu.X86.HasSSE42 {
		return computeShortChecksum(record)
	}
	return computePortableChecksum(record)
}

// computeShortChecksum requires a record of at least recordHeaderSize bytes.
//
//go:noescape
func computeShortChecksum(record []byte) uint32
