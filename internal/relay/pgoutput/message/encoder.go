// Package message encodes the messages of pgoutput, each inside XLogData and CopyData, and parses a client's feedback.
// It has no I/O.
//
// Clients acknowledge the WAL start of a message, so that field must not confirm more than the client has received. As in PostgreSQL, it is:
//
//	Commit, Prepare, Commit Prepared, Rollback Prepared   the end of the record
//	Message                                               the end of the record
//	rows, Truncate                                        the start of the record
//	Begin, and its Origin                                 that of the next row, Truncate or Message
//	Begin Prepare, and its Origin                         the start of the transaction's first record
//	Relation, Type, and a Begin that has an origin        0
package message

import (
	"encoding/binary"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

var bigEndian = binary.BigEndian

// Format describes the values that a client receives.
type Format struct {
	IsBinary bool
	// ConvertText converts names and text values to the client's encoding. It is nil if they need no conversion.
	ConvertText func(text []byte) ([]byte, error)
	// MoneyErr refuses money values in text, or is nil if the client's lc_monetary formats them as the C locale does.
	MoneyErr error
}

// Encoder appends messages to Output. After an error, Output still ends with a whole message.
type Encoder struct {
	Output []byte

	format   Format
	sendTime pg.Timestamp
	// sentRelations has the last Relation message of each table.
	sentRelations map[pg.OID]relationVersion
	frameStart    int
	err           error // of the open frame
}

// NewEncoder returns the encoder of one stream.
func NewEncoder(format Format) *Encoder {
	return &Encoder{format: format, sentRelations: map[pg.OID]relationVersion{}}
}

// SetSendTime sets the time that the following messages carry.
func (e *Encoder) SetSendTime(now time.Time) { e.sendTime = pg.NewTimestamp(now) }

func (e *Encoder) appendUint32(value uint32) { e.Output = bigEndian.AppendUint32(e.Output, value) }
func (e *Encoder) appendLSN(lsn pg.LSN)      { e.Output = bigEndian.AppendUint64(e.Output, uint64(lsn)) }
func (e *Encoder) appendTime(t pg.Timestamp) { e.Output = bigEndian.AppendUint64(e.Output, uint64(t)) }
func (e *Encoder) appendByte(value byte)     { e.Output = append(e.Output, value) }

func (e *Encoder) appendString(text string) {
	start := len(e.Output)
	e.Output = append(e.Output, text...)
	e.convertText(start)
	e.appendByte(0)
}

// convertText converts Output[start:] to the client's encoding.
func (e *Encoder) convertText(start int) {
	if e.format.ConvertText != nil && e.err == nil {
		var converted []byte
		converted, e.err = e.format.ConvertText(e.Output[start:])
		e.Output = append(e.Output[:start], converted...)
	}
}

func (e *Encoder) startFrame(kind byte, walStart pg.LSN) {
	e.frameStart, e.err = len(e.Output), nil
	e.Output = append(e.Output, 'd', 0, 0, 0, 0, 'w')
	e.appendLSN(walStart)
	e.appendLSN(walStart) // the WAL end, as in PostgreSQL
	e.appendTime(e.sendTime)
	e.appendByte(kind)
}

// finishFrame removes the frame if it has an error.
func (e *Encoder) finishFrame() error {
	if size := len(e.Output) - e.frameStart; size > maxFrameSize && e.err == nil {
		e.err = newSizeError(size)
	}
	if e.err != nil {
		e.Output = e.Output[:e.frameStart]
		return e.err
	}
	bigEndian.PutUint32(e.Output[e.frameStart+1:], uint32(len(e.Output)-e.frameStart-1))
	return nil
}

// AppendBegin appends the Begin Prepare message of a Prepare entry, or the Begin message of any other, and then the
// Origin message of a named origin.
func (e *Encoder) AppendBegin(header *entry.Header, walStart pg.LSN, origin *entry.ReplicationOrigin) error {
	if origin.ID == 0 {
		return e.appendBegin(header, walStart)
	}
	if err := e.appendBegin(header, 0); err != nil || origin.Name == "" {
		return err
	}
	e.startFrame('O', walStart)
	e.appendLSN(origin.LSN)
	e.appendString(origin.Name)
	return e.finishFrame()
}

func (e *Encoder) appendBegin(header *entry.Header, walStart pg.LSN) error {
	if header.Kind == entry.Prepare {
		e.startFrame('b', walStart)
		e.appendRecord(header)
		return e.finishTwoPhaseFrame(header)
	}
	e.startFrame('B', walStart)
	e.appendLSN(header.LSN)
	e.appendTime(header.Time)
	e.appendUint32(uint32(header.XID))
	return e.finishFrame()
}

// AppendEnd appends the Prepare or Commit message that ends the transaction of AppendBegin.
func (e *Encoder) AppendEnd(header *entry.Header) error {
	if header.Kind == entry.Prepare {
		e.startOutcome('P', header)
		e.appendRecord(header)
		return e.finishTwoPhaseFrame(header)
	}
	e.startOutcome('C', header)
	e.appendRecord(header)
	return e.finishFrame()
}

// AppendVerdict appends a Commit Prepared or Rollback Prepared message. A subscriber ignores a rollback unless that has
// the end LSN and the time of its PREPARE.
func (e *Encoder) AppendVerdict(verdict, prepare *entry.Header) error {
	if verdict.Kind == entry.CommitPrepared {
		e.startOutcome('K', verdict)
		e.appendRecord(verdict)
		return e.finishTwoPhaseFrame(prepare)
	}
	e.startOutcome('r', verdict)
	e.appendLSN(prepare.EndLSN)
	e.appendLSN(verdict.EndLSN)
	e.appendTime(prepare.Time)
	e.appendTime(verdict.Time)
	return e.finishTwoPhaseFrame(prepare)
}

func (e *Encoder) startOutcome(kind byte, header *entry.Header) {
	e.startFrame(kind, header.EndLSN)
	e.appendByte(0) // flags
}

func (e *Encoder) appendRecord(header *entry.Header) {
	e.appendLSN(header.LSN)
	e.appendLSN(header.EndLSN)
	e.appendTime(header.Time)
}

func (e *Encoder) finishTwoPhaseFrame(prepare *entry.Header) error {
	e.appendUint32(uint32(prepare.XID))
	e.appendString(prepare.GID)
	return e.finishFrame()
}

// AppendLogicalMessage appends a Message message, whose record ends at endLSN.
func (e *Encoder) AppendLogicalMessage(endLSN pg.LSN, logical entry.LogicalMessage, isTransactional bool) error {
	e.startFrame('M', endLSN)
	e.appendByte(encodeBoolean(isTransactional))
	e.appendLSN(endLSN)
	e.appendString(string(logical.Prefix))
	e.appendUint32(uint32(len(logical.Content)))
	e.Output = append(e.Output, logical.Content...)
	return e.finishFrame()
}

func encodeBoolean(value bool) byte {
	if value {
		return 1
	}
	return 0
}

// AppendTruncate appends a Truncate message. DescribeTable must have received each of tables.
func (e *Encoder) AppendTruncate(lsn pg.LSN, tables []*schema.Table, isCascading, restartsIdentity bool) error {
	e.startFrame('T', lsn)
	e.appendUint32(uint32(len(tables)))
	e.appendByte(encodeBoolean(isCascading) | encodeBoolean(restartsIdentity)<<1)
	for _, table := range tables {
		e.appendUint32(uint32(table.OID))
	}
	return e.finishFrame()
}
