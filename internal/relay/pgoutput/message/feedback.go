package message

import (
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/relay/pgoutput/wire"
)

// AppendKeepalive appends a keepalive message. Clients confirm sentLSN, so every transaction below it must have been sent.
func AppendKeepalive(dst []byte, sentLSN pg.LSN, now time.Time, requestsReply bool) []byte {
	const length = 22
	dst = bigEndian.AppendUint64(append(dst, 'd', 0, 0, 0, length, 'k'), uint64(sentLSN))
	dst = bigEndian.AppendUint64(dst, uint64(pg.NewTimestamp(now)))
	if requestsReply {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// Feedback is a standby status update.
type Feedback struct {
	FlushedLSN, AppliedLSN pg.LSN
	RequestsReply          bool
}

// ParseFeedback decodes the contents of a client's CopyData message.
func ParseFeedback(data []byte) (Feedback, error) {
	const statusUpdateSize = 34
	switch {
	case len(data) >= statusUpdateSize && data[0] == 'r':
		return Feedback{FlushedLSN: pg.LSN(bigEndian.Uint64(data[9:])), AppliedLSN: pg.LSN(bigEndian.Uint64(data[17:])), RequestsReply: data[33] != 0}, nil
	case len(data) > 0 && data[0] == 'p':
		return Feedback{}, wire.NewError(sqlconn.CodeFeatureNotSupported, "retain_dead_tuples is not supported: a pgfanout relay does not know the publisher's open transactions")
	default:
		return Feedback{}, wire.NewError(wire.CodeProtocolViolation, "expected a standby status update, actual %d bytes that start with %.1q", len(data), data)
	}
}
