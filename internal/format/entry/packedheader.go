package entry

import (
	"encoding/binary"

	"pgfanout/internal/base/pg"
)

// messagePackedBegin replaces a Begin message of the same size while the change log compresses it. It has signed varints for the
// differences from the preceding header of its buffer, or from 0, and these take 5 bytes less for each entry after compression.
//
//	kind u8 | timeline u32 | EndLSN - LSN u32 | XID | LSN / 8 | time | zeros, up to 29 bytes [| PrepareLSN u64 | GID]
const messagePackedBegin MessageKind = 'd'

// The offsets of fields in the body of a Begin message, and of the varints in a packed one.
const (
	xidOffset, lsnOffset, lengthOffset, timeOffset = 5, 9, 17, 21
	packedLengthOffset, differencesOffset          = 5, 9
)

// headerBase has the fields of the last packed header.
type headerBase struct {
	xid  pg.XID
	lsn  pg.LSN
	time pg.Timestamp
}

// convertMessages calls convert for each message of a kind that has at least a fixed header. It stops at a malformed message.
func convertMessages(messages []byte, kind MessageKind, convert func(Message)) {
	for size := PeekMessageSize(messages); size > 0 && size <= len(messages); size = PeekMessageSize(messages) {
		if MessageKind(messages[0]) == kind && size >= MessageHeaderSize+fixedHeaderSize {
			convert(messages[:size])
		}
		messages = messages[size:]
	}
}

// PackHeaders changes the Begin messages of a buffer in place, so that it compresses better. Only UnpackHeaders can read the result.
func PackHeaders(messages []byte) {
	var base headerBase
	convertMessages(messages, MessageBegin, func(message Message) {
		body := message.GetBody()[:fixedHeaderSize]
		next := headerBase{
			pg.XID(binary.LittleEndian.Uint32(body[xidOffset:])), pg.LSN(binary.LittleEndian.Uint64(body[lsnOffset:])), pg.Timestamp(binary.LittleEndian.Uint64(body[timeOffset:])),
		}
		var storage [3 * binary.MaxVarintLen64]byte
		differences := binary.AppendVarint(storage[:0], int64(int32(next.xid-base.xid)))
		differences = binary.AppendVarint(binary.AppendVarint(differences, int64(next.lsn-base.lsn)/recordAlignment), int64(next.time-base.time))
		if next.lsn%recordAlignment != 0 || len(differences) > fixedHeaderSize-differencesOffset {
			return
		}
		copy(body[packedLengthOffset:differencesOffset], body[lengthOffset:])
		copy(body[differencesOffset:], storage[:])
		message[0], base = byte(messagePackedBegin), next
	})
}

// UnpackHeaders reverses PackHeaders. It changes nothing in a buffer that was not packed.
func UnpackHeaders(messages []byte) {
	var base headerBase
	convertMessages(messages, messagePackedBegin, func(message Message) {
		body := message.GetBody()[:fixedHeaderSize]
		var differences [3]int64
		rest := body[differencesOffset:]
		for index := range differences {
			difference, size := binary.Varint(rest)
			differences[index], rest = difference, rest[max(size, 0):]
		}
		base = headerBase{base.xid + pg.XID(differences[0]), base.lsn + pg.LSN(differences[1]*recordAlignment), base.time + pg.Timestamp(differences[2])}
		copy(body[lengthOffset:timeOffset], body[packedLengthOffset:])
		binary.LittleEndian.PutUint32(body[xidOffset:], uint32(base.xid))
		binary.LittleEndian.PutUint64(body[lsnOffset:], uint64(base.lsn))
		binary.LittleEndian.PutUint64(body[timeOffset:], uint64(base.time))
		message[0] = byte(MessageBegin)
	})
}
