//go:build !amd64

package wal

func computeChecksum(record []byte) uint32 { return computePortableChecksum(record) }
