package upstream

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	bufferSize = 32 << 10
	headerSize = 5
	// maxDecodedSize limits a message that is decoded. Any other passes through without occupying memory.
	maxDecodedSize = 1 << 20
)

// Proxy copies messages in both directions until either side ends. The caller then closes the client's connection.
func (s *Session) Proxy(input io.Reader, output io.Writer) {
	go func() {
		_, _ = io.Copy(s.conn.Conn(), input) // the other direction ends as well
		s.Interrupt()
	}()
	buffered := bufio.NewWriterSize(output, bufferSize)
	for err := error(nil); err == nil; {
		var message pgproto3.BackendMessage
		if message, err = s.receiveMessage(buffered, false); message != nil {
			err = writeMessage(buffered, message)
		}
	}
	_ = buffered.Flush() // the server's fatal error
}

// tableListPattern matches the query by which a built-in subscriber lists the tables of its publications.
var tableListPattern = regexp.MustCompile(`^SELECT DISTINCT (t\.schemaname, t\.tablename|n\.nspname, c\.relname)\b`)

// ForwardQuery runs a simple query, and writes its responses up to but excluding ReadyForQuery to output. An error ends the session.
//
// A FOR ALL TABLES publication contains the relays' own tables, whose changes no stream has. The list of tables omits them,
// because a subscriber would require them, and copy them.
func (s *Session) ForwardQuery(query string, output io.Writer) error {
	buffered := bufio.NewWriterSize(output, bufferSize)
	var isOmitted func(*pgproto3.DataRow) bool
	if tableListPattern.MatchString(query) {
		isOmitted = func(row *pgproto3.DataRow) bool { return string(row.Values[0]) == "pgfanout" }
	}
	_, err := s.runQuery(query, buffered, isOmitted)
	return cmp.Or(err, buffered.Flush())
}

// QueryValue runs a query of the relay, and returns the first value of its last row. A *pgconn.PgError leaves the session usable.
func (s *Session) QueryValue(query string) (value string, err error) {
	refusal, err := s.runQuery(query, bufio.NewWriter(io.Discard), func(row *pgproto3.DataRow) bool {
		value = string(row.Values[0])
		return true
	})
	return value, cmp.Or(err, refusal)
}

// runQuery returns the server's last error as refusal. isOmitted, unless nil, receives each row that has a value.
func (s *Session) runQuery(query string, output *bufio.Writer, isOmitted func(*pgproto3.DataRow) bool) (refusal, err error) {
	for err = writeMessage(s.conn.Conn(), &pgproto3.Query{String: query}); err == nil; {
		var message pgproto3.BackendMessage
		message, err = s.receiveMessage(output, isOmitted != nil)
		switch message := message.(type) {
		case nil:
			continue
		case *pgproto3.ReadyForQuery:
			s.TransactionStatus = message.TxStatus
			return refusal, nil
		case *pgproto3.CopyInResponse:
			err = writeMessage(s.conn.Conn(), &pgproto3.CopyFail{Message: "a pgfanout relay does not support COPY FROM STDIN on a replication connection"})
			continue
		case *pgproto3.ParameterStatus:
			s.Parameters[message.Name] = message.Value
		case *pgproto3.ErrorResponse:
			refusal = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.DataRow:
			if len(message.Values) > 0 && isOmitted(message) {
				continue
			}
		}
		err = writeMessage(output, message)
	}
	_ = output.Flush() // the server's fatal error
	return refusal, fmt.Errorf("%w: %w", ErrDisconnected, err)
}

// ErrDisconnected ends a session. The client may have received a part of a message.
var ErrDisconnected = errors.New("the connection to the publisher or to the client has ended")

func writeMessage(output io.Writer, message pgproto3.Message) error {
	encoded, err := message.Encode(nil)
	if err == nil {
		_, err = output.Write(encoded)
	}
	return err
}

// receiveMessage returns the next message if the session examines its type. It copies any other to output, and returns nil.
func (s *Session) receiveMessage(output *bufio.Writer, decodesRows bool) (message pgproto3.BackendMessage, err error) {
	if s.input.Buffered() < headerSize {
		if err := output.Flush(); err != nil {
			return nil, err
		}
	}
	header, err := s.input.Peek(headerSize)
	if err != nil {
		return nil, err
	}
	size := 1 + int(binary.BigEndian.Uint32(header[1:]))
	switch kind := header[0]; {
	case size < headerSize:
		return nil, fmt.Errorf("a message of type %q has %d bytes", kind, size)
	case size > maxDecodedSize:
	case kind == 'Z':
		message = &pgproto3.ReadyForQuery{}
	case kind == 'G':
		message = &pgproto3.CopyInResponse{}
	case kind == 'S':
		message = &pgproto3.ParameterStatus{}
	case kind == 'E':
		message = &pgproto3.ErrorResponse{}
	case kind == 'N':
		message = &pgproto3.NoticeResponse{}
	case kind == 'D' && decodesRows:
		message = &pgproto3.DataRow{}
	}
	if message == nil {
		return nil, s.copyBytes(output, size)
	}
	encoded := make([]byte, size)
	if _, err = io.ReadFull(s.input, encoded); err == nil {
		err = message.Decode(encoded[headerSize:])
	}
	if err != nil {
		return nil, err
	}
	return s.interceptMessage(message), nil
}

func (s *Session) copyBytes(output io.Writer, size int) error {
	for size > 0 {
		chunk, err := s.input.Peek(min(size, bufferSize))
		if err == nil {
			_, err = output.Write(chunk)
		}
		if err != nil {
			return err
		}
		_, _ = s.input.Discard(len(chunk)) // the bytes are buffered
		size -= len(chunk)
	}
	return nil
}
