// Package entry encodes released transactions. The decoder, the change log and the stream to an
// applier all use this format, so a row that passes a filter is copied, not converted. The change
// log and the protocol carry its version.
//
// A stream is a sequence of messages. Integers of fixed size are little-endian.
//
//	+---------+------------+------+
//	| kind u8 | length u32 | body |
//	+---------+------------+------+
//
// An entry is a Begin message, any number of other messages, and an End message. Entries are in
// EndLSN order and never interleave. A buffer holds whole messages but may end inside an entry, so
// no stage holds a whole transaction in memory.
//
// A Table message precedes the first message that refers to its ID. In the change log, a Schema
// message directly follows Begin and discards all earlier Table messages. A stream to an applier
// has no Schema message, and its descriptors hold only the published columns.
package entry

import (
	"encoding/binary"
	"fmt"

	"pgfanout/internal/base/codec"
)

// MessageKind is the first byte of a message.
type MessageKind uint8

// The kinds of message, with the type of each body. Version 1 also sent 'N', 'M' and 'A' to an applier.
const (
	MessageBegin            MessageKind = 'B' // Header
	MessageEnd              MessageKind = 'E' // empty
	MessageTable            MessageKind = 'T' // schema.Table
	MessageSchema           MessageKind = 'S' // schema.Change; only in the change log
	MessagePreparedSchema   MessageKind = 'P' // schema.Change; only in the change log, in a Prepare entry
	MessageTableRewrite     MessageKind = 'W' // schema.TableRewrite; only in the change log
	MessageSchemaChange     MessageKind = 'H' // a list of schema.TableChange; only to an applier
	MessageInsert           MessageKind = 'I' // Row
	MessageUpdate           MessageKind = 'U' // Row
	MessageDelete           MessageKind = 'D' // Row
	MessageTruncate         MessageKind = 'X' // Truncate
	MessageAddedColumnValue MessageKind = 'L' // AddedColumnValue; only in the change log
	MessageFailure          MessageKind = 'F' // Failure
	MessageCopyRequired     MessageKind = 'R' // CopyRequired; in the change log, only in a Prepare entry
	MessageCopyStart        MessageKind = 'C' // CopyStart; only to an applier
	MessageCopyChanges      MessageKind = 'm' // empty; in a Copy entry, precedes the changes that the staged rows lack
	MessageCopyInstall      MessageKind = 'c' // empty; in a Copy entry, follows those changes
	MessageDocument         MessageKind = 'j' // JSON; only in the answers to a copy's requests
)

// MessageHeaderSize is the size of a message without its body.
const MessageHeaderSize = 5

// Message is a whole encoded message, including its kind and length.
type Message []byte

// GetKind returns the kind of the message.
func (m Message) GetKind() MessageKind { return MessageKind(m[0]) }

// GetBody returns the message without its kind and length.
func (m Message) GetBody() []byte { return m[MessageHeaderSize:] }

// CutMessage returns the first message of src and the remainder. Both alias src.
func CutMessage(src []byte) (message Message, rest []byte, err error) {
	if len(src) >= MessageHeaderSize {
		if end := MessageHeaderSize + int(binary.LittleEndian.Uint32(src[1:])); end <= len(src) {
			return src[:end], src[end:], nil
		}
	}
	return nil, nil, errTruncatedMessage
}

// PeekMessageSize returns the size of the message that starts with prefix, or 0 if its header is incomplete.
func PeekMessageSize(prefix []byte) int {
	if len(prefix) < MessageHeaderSize {
		return 0
	}
	return MessageHeaderSize + int(binary.LittleEndian.Uint32(prefix[1:]))
}

// ForEachMessage calls visit for each message until it returns an error.
func ForEachMessage(messages []byte, visit func(Message) error) error {
	for len(messages) > 0 {
		message, rest, err := CutMessage(messages)
		if err == nil {
			err = visit(message)
		}
		if err != nil {
			return err
		}
		messages = rest
	}
	return nil
}

var errTruncatedMessage = fmt.Errorf("message exceeds its buffer: %w", codec.ErrMalformed)

// StartMessage appends the start of a message. Append the body, then call FinishMessage with the
// length that dst had before this call.
func StartMessage(dst []byte, kind MessageKind) []byte { return append(dst, byte(kind), 0, 0, 0, 0) }

// FinishMessage stores the length of the message that occupies dst[start:].
func FinishMessage(dst []byte, start int) []byte {
	binary.LittleEndian.PutUint32(dst[start+1:], uint32(len(dst)-start-MessageHeaderSize))
	return dst
}

// AppendEnd appends an End message.
func AppendEnd(dst []byte) []byte { return StartMessage(dst, MessageEnd) }

// parseBody decodes a body that was written with package codec.
func parseBody[T any](message Message, read func(*codec.Reader) T) (T, error) {
	reader := codec.NewReader(message.GetBody())
	value := read(reader)
	if err := reader.Finish(); err != nil {
		var zero T
		return zero, newMalformedError(message)
	}
	return value, nil
}

func newMalformedError(message Message) error {
	return fmt.Errorf("parse message of kind %q and length %d: %w", message[0], len(message), codec.ErrMalformed)
}
