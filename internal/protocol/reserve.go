package protocol

import (
	"encoding/binary"
	"slices"

	"pgfanout/internal/format/entry"
)

// reserveLastMessage grows a large payload once for its incomplete last message. Growing it frame by frame
// would allocate five times its size.
func (r *frameReader) reserveLastMessage(payload []byte) ([]byte, error) {
	if len(payload) < 4*maxFrameSize || cap(payload)-len(payload) >= maxFrameSize {
		return payload, nil
	}
	end := 0
	for end+entry.MessageHeaderSize <= len(payload) {
		end += entry.MessageHeaderSize + int(binary.LittleEndian.Uint32(payload[end+1:]))
	}
	if r.admitLargePayload != nil {
		if err := r.admitLargePayload(end); err != nil {
			return nil, err
		}
	}
	return slices.Grow(payload, end-len(payload)+maxFrameSize), nil
}
