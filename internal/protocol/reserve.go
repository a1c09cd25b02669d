package protocol

import (
	"encoding/binary"
	"slices"

	"pgfanout/internal/format/entry"
)

// reserveLastMessage grows a large payload once for its incomplete last message. Growing it frame by frame
// would allocate five times its size.
func reserveLastMessage(payload []byte) []byte {
	if len(payload) < 4*maxFrameSize || cap(payload)-len(payload) >= maxFrameSize {
		return payload
	}
	end := 0
	for end+entry.MessageHeaderSize <= len(payload) {
		end += entry.MessageHeaderSize + int(binary.LittleEndian.Uint32(payload[end+1:]))
	}
	return slices.Grow(payload, end-len(payload)+maxFrameSize)
}
