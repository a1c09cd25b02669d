package codec

import "encoding/binary"

// Parts is an encoding that consists of several immutable slices, so that large ones need no copy.
type Parts [][]byte

// GetSize returns the number of bytes.
func (p Parts) GetSize() (size int) {
	for _, part := range p {
		size += len(part)
	}
	return size
}

// AppendChecksum is the function AppendChecksum for all parts.
func (p Parts) AppendChecksum() Parts {
	var checksum uint32
	for _, part := range p {
		checksum = UpdateChecksum(checksum, part)
	}
	return append(p, binary.LittleEndian.AppendUint32(nil, checksum))
}
