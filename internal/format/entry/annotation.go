package entry

import (
	"encoding/binary"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// The annotations: messages that only the consumers of pgoutput need. They occur only in the change log of a relay that is
// configured to record them, and never change what a subscription receives.
//
// A Commit or Prepare entry has any Origin message, and then a FirstRecord message, before its first change. It lacks
// both if the relay did not record annotations when the transaction began. A verdict can have an Origin message.
const (
	MessageFirstRecord MessageKind = 'G' // see AppendFirstRecord
	MessagePosition    MessageKind = 'Q' // Position
	MessageOrigin      MessageKind = 'V' // ReplicationOrigin
	MessageLogical     MessageKind = 'J' // LogicalMessage
)

// IsAnnotation reports whether the kind is one of the four above.
func (k MessageKind) IsAnnotation() bool {
	return k == MessagePosition || k == MessageFirstRecord || k == MessageOrigin || k == MessageLogical
}

// recordAlignment is that of WAL records, in which the distances between them are counted.
const recordAlignment = 8

// AppendFirstRecord appends a FirstRecord message. Its body is a varint: the distance from the transaction's first
// heap record or logical message to Header.LSN.
func AppendFirstRecord(dst []byte, header *Header, firstLSN pg.LSN) []byte {
	return FinishMessage(binary.AppendUvarint(StartMessage(dst, MessageFirstRecord), uint64(header.LSN-firstLSN)/recordAlignment), len(dst))
}

// ParseFirstRecord decodes a FirstRecord message of the entry at entryLSN.
func ParseFirstRecord(message Message, entryLSN pg.LSN) (firstLSN pg.LSN, err error) {
	distance, size := binary.Uvarint(message.GetBody())
	if size != len(message.GetBody()) || size == 0 {
		return 0, newMalformedError(message)
	}
	return entryLSN - pg.LSN(distance*recordAlignment), nil
}

// PositionFlags describes the WAL record of a change.
type PositionFlags uint8

// The bits of PositionFlags.
const (
	FlagOrigin  PositionFlags = 1 << iota // the session had a replication origin
	FlagCascade                           // of TRUNCATE
)

// Position describes the WAL record of the rows, the Truncate or the Logical message that follow it, up to the next Position.
// The zero value applies before the first one.
//
//	offset varint [| flags u8]
type Position struct {
	Offset uint64 // in bytes, from the first record of the transaction; to the end of a logical message's record
	Flags  PositionFlags
}

// MaxPositionSize is the size of the longest Position message.
const MaxPositionSize = MessageHeaderSize + binary.MaxVarintLen64 + 1

// AppendPosition appends a Position message.
func AppendPosition(dst []byte, position Position) []byte {
	message := binary.AppendUvarint(StartMessage(dst, MessagePosition), position.Offset/recordAlignment)
	if position.Flags != 0 {
		message = append(message, byte(position.Flags))
	}
	return FinishMessage(message, len(dst))
}

// ParsePosition decodes a Position message.
func ParsePosition(message Message) (position Position, err error) {
	body := message.GetBody()
	distance, size := binary.Uvarint(body)
	if size <= 0 || len(body) > size+1 {
		return position, newMalformedError(message)
	}
	if position.Offset = distance * recordAlignment; len(body) > size {
		position.Flags = PositionFlags(body[size])
	}
	return position, nil
}

// ReplicationOrigin is that of the session which wrote the COMMIT, PREPARE or verdict record of an entry.
type ReplicationOrigin struct {
	ID pg.OriginID
	// Name is in the server encoding, and empty if the relay knows no origin with that ID.
	Name string
	// LSN and Time are those of the transaction at the origin. pgoutput sends Time instead of Header.Time.
	LSN  pg.LSN
	Time pg.Timestamp
}

// AppendOrigin appends an Origin message.
func AppendOrigin(dst []byte, origin ReplicationOrigin) []byte {
	message := codec.AppendBytes(codec.AppendInteger(StartMessage(dst, MessageOrigin), origin.ID), origin.Name)
	return FinishMessage(codec.AppendInteger(codec.AppendInteger(message, origin.LSN), origin.Time), len(dst))
}

// ParseOrigin decodes an Origin message.
func ParseOrigin(message Message) (ReplicationOrigin, error) {
	return parseBody(message, func(r *codec.Reader) ReplicationOrigin {
		return ReplicationOrigin{ID: codec.ReadInteger[pg.OriginID](r), Name: r.ReadString(), LSN: codec.ReadInteger[pg.LSN](r), Time: codec.ReadInteger[pg.Timestamp](r)}
	})
}

// LogicalMessage is the result of pg_logical_emit_message. A nontransactional one is the only change of a Commit entry that
// has the position of its record, no XID and no time.
type LogicalMessage struct {
	Prefix, Content []byte
	// OmittedSize is that of a message which is too large for the change log, and otherwise 0. Content is then empty.
	OmittedSize int
}

// IsNontransactional reports whether the entry is that of a nontransactional LogicalMessage.
func (h *Header) IsNontransactional() bool { return h.Kind == Commit && h.XID == 0 }

// AppendLogical appends a Logical message.
func AppendLogical(dst []byte, logical LogicalMessage) []byte {
	message := codec.AppendBytes(codec.AppendBytes(StartMessage(dst, MessageLogical), logical.Prefix), logical.Content)
	return FinishMessage(codec.AppendInteger(message, logical.OmittedSize), len(dst))
}

// ParseLogical decodes a Logical message. The result aliases the message.
func ParseLogical(message Message) (LogicalMessage, error) {
	return parseBody(message, func(r *codec.Reader) LogicalMessage {
		return LogicalMessage{Prefix: r.ReadBytes(), Content: r.ReadBytes(), OmittedSize: codec.ReadInteger[int](r)}
	})
}
