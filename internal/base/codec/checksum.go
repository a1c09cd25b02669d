package codec

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return UpdateChecksum(0, data) }

// UpdateChecksum extends a CRC-32C by data.
func UpdateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, data)
}

// CompareChecksums returns an error with both values if they differ.
func CompareChecksums(expected, actual uint32) error {
	if expected != actual {
		return fmt.Errorf("checksum mismatch: expected 0x%08x, actual 0x%08x", expected, actual)
	}
	return nil
}

// AppendChecksum appends the CRC-32C of dst[start:] as a little-endian u32.
func AppendChecksum(dst []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(dst, ComputeChecksum(dst[start:]))
}

// CutChecksum verifies and removes the checksum that AppendChecksum appended.
func CutChecksum(src []byte) ([]byte, error) {
	end := len(src) - crc32.Size
	if end < 0 {
		return nil, fmt.Errorf("%d bytes are too few for a checksum", len(src))
	}
	return src[:end], CompareChecksums(binary.LittleEndian.Uint32(src[end:]), ComputeChecksum(src[:end]))
}
