package wal

import (
	"bytes"
	"encoding/binary"

	"pgfanout/internal/base/pg"
)

const (
	// MaxMessageSize limits the prefix and the content of a logical message, together. A Reader discards most of a larger one.
	MaxMessageSize = 1 << 20
	// maxMessageRecordSize is at least the length of the record of such a message.
	maxMessageRecordSize = MaxMessageSize + 1024
	// maxOversizedPrefixSize limits the prefix of a larger message. A Reader always keeps that much.
	maxOversizedPrefixSize = 4096

	messageHeaderSize = 24
)

// Message is xl_logical_message.
type Message struct {
	Database        pg.OID
	IsTransactional bool
	Size            int // of the prefix and the content
	Prefix, Content []byte
}

// IsFromApplication reports whether the message is of database, and is not one of those by which pgfanout forces a flush.
func (m *Message) IsFromApplication(database pg.OID) bool {
	return m.Database == database && string(m.Prefix) != "pgfanout"
}

// Parse sets the fields from a record of ManagerMessage. Above MaxMessageSize, Content is nil and Prefix may lack its end.
func (m *Message) Parse(record *Record) error {
	main := record.MainData
	if len(main) <= messageHeaderSize {
		return record.newMalformedError("logical message")
	}
	prefixSize, contentSize := binary.LittleEndian.Uint64(main[8:])-1, binary.LittleEndian.Uint64(main[16:])
	*m = Message{Database: readOID(main), IsTransactional: main[4] != 0, Size: int(prefixSize + contentSize)}
	switch payload := main[messageHeaderSize:]; {
	case max(prefixSize, contentSize) > maxRecordSize, m.Size <= MaxMessageSize && len(payload) != m.Size+1:
		return record.newMalformedError("logical message")
	case m.Size > MaxMessageSize:
		m.Prefix, _, _ = bytes.Cut(payload[:min(len(payload), maxOversizedPrefixSize)], []byte{0})
	default:
		m.Prefix, m.Content = payload[:prefixSize], payload[prefixSize+1:]
	}
	return nil
}
