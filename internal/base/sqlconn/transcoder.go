package sqlconn

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5/pgproto3"
)

const messageHeaderSize = 5

// statementTypes has the type OIDs of a prepared statement, once the server has described it.
type statementTypes struct{ parameterTypes, fieldTypes []uint32 }

// portalFields describes the rows of a portal.
type portalFields struct {
	statement *statementTypes
	formats   []int16
}

// request is a message whose answer is incomplete.
type request struct {
	kind      byte            // 'D' for Describe, 'E' for Execute, or 'S' for Sync and Query
	statement *statementTypes // receives the answer of Describe
	portal    portalFields    // of Execute
}

// transcoder is a socket that converts the text in PostgreSQL's messages between an encoding and the server's UTF-8.
// One goroutine may read while another writes.
type transcoder struct {
	net.Conn
	encoding string // "" for no conversion; it changes only while the connection is idle

	unsent          []byte // an incomplete message
	unconvertedSize int    // of the remainder of a message that Write passes unchanged
	received        []byte // an incomplete message
	converted       bytes.Buffer

	statements map[string]*statementTypes
	portals    map[string]*portalFields

	mutex    sync.Mutex // guards requests and the fields of each statementTypes
	requests []request
}

// NetConn returns the underlying socket.
func (t *transcoder) NetConn() net.Conn { return t.Conn }

// getMessageSize returns the size of the first message of data, or that of a header if it is incomplete.
func getMessageSize(data []byte) int {
	if len(data) < messageHeaderSize {
		return messageHeaderSize
	}
	return max(messageHeaderSize, 1+int(binary.BigEndian.Uint32(data[1:])))
}

func (t *transcoder) Write(data []byte) (int, error) {
	var output []byte
	rest := data
	if len(t.unsent) > 0 {
		t.unsent = append(t.unsent, data...)
		rest = t.unsent
	}
	for len(rest) > 0 {
		if size := min(t.unconvertedSize, len(rest)); size > 0 {
			output, rest = append(output, rest[:size]...), rest[size:]
			t.unconvertedSize -= size
			continue
		}
		size := getMessageSize(rest)
		if t.startUnconverted(rest) {
			t.unconvertedSize = size
			continue
		}
		if size > len(rest) {
			break
		}
		var err error
		if output, err = t.appendRequest(output, rest[:size]); err != nil {
			return 0, err
		}
		rest = rest[size:]
	}
	t.unsent = bytes.Clone(rest)
	if len(output) > 0 {
		if size, err := t.Conn.Write(output); err != nil {
			return min(size, len(data)), err
		}
	}
	return len(data), nil
}

// startUnconverted reports whether prefix starts COPY data, or a Bind with only binary parameters of unknown types.
// Those can be as large as a row, so they are not buffered. The results of such a Bind must be text.
func (t *transcoder) startUnconverted(prefix []byte) bool {
	if len(prefix) < messageHeaderSize || prefix[0] != 'B' {
		return len(prefix) >= messageHeaderSize && prefix[0] == 'd'
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	parts := bytes.SplitN(prefix[messageHeaderSize:], []byte{0}, 3)
	if len(parts) < 3 || !bytes.HasPrefix(parts[2], []byte{0, 1, 0, 1}) || t.getStatement(string(parts[1])).parameterTypes != nil {
		return false
	}
	delete(t.portals, string(parts[0]))
	return true
}

func (t *transcoder) getStatement(name string) *statementTypes {
	return cmp.Or(t.statements[name], &statementTypes{})
}

func (t *transcoder) getPortal(name string) *portalFields {
	return cmp.Or(t.portals[name], &portalFields{})
}

func (t *transcoder) appendRequest(dst, message []byte) ([]byte, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch message[0] {
	case 'Q':
		t.requests = append(t.requests, request{kind: 'S'})
		return editMessage(dst, message, &pgproto3.Query{}, func(query *pgproto3.Query) { query.String = t.convertSQL(query.String) })
	case 'P':
		return editMessage(dst, message, &pgproto3.Parse{}, func(parse *pgproto3.Parse) {
			t.statements[parse.Name] = &statementTypes{}
			parse.Query = t.convertSQL(parse.Query)
		})
	case 'B':
		var conversionErr error
		dst, err := editMessage(dst, message, &pgproto3.Bind{}, func(bind *pgproto3.Bind) {
			statement := t.getStatement(bind.PreparedStatement)
			t.portals[bind.DestinationPortal] = &portalFields{statement, bind.ResultFormatCodes}
			conversionErr = convertValues(bind.Parameters, bind.ParameterFormatCodes, statement.parameterTypes, t.convertForServer)
		})
		return dst, cmp.Or(err, conversionErr)
	case 'D':
		return editMessage(dst, message, &pgproto3.Describe{}, func(describe *pgproto3.Describe) {
			statement := t.getStatement(describe.Name)
			if describe.ObjectType == 'P' {
				statement = &statementTypes{}
				t.getPortal(describe.Name).statement = statement
			}
			t.requests = append(t.requests, request{kind: 'D', statement: statement})
		})
	case 'E':
		return editMessage(dst, message, &pgproto3.Execute{}, func(execute *pgproto3.Execute) {
			t.requests = append(t.requests, request{kind: 'E', portal: *t.getPortal(execute.Portal)})
		})
	case 'C':
		return editMessage(dst, message, &pgproto3.Close{}, func(closed *pgproto3.Close) {
			if closed.ObjectType == 'S' {
				delete(t.statements, closed.Name)
			}
		})
	case 'S':
		t.requests = append(t.requests, request{kind: 'S'})
	}
	return append(dst, message...), nil
}

// editMessage decodes a message into decoded, and appends its encoding after edit.
func editMessage[M pgproto3.Message](dst, message []byte, decoded M, edit func(M)) ([]byte, error) {
	if err := decoded.Decode(message[messageHeaderSize:]); err != nil {
		return nil, err
	}
	edit(decoded)
	return decoded.Encode(dst)
}

func (t *transcoder) Read(dst []byte) (int, error) {
	for t.converted.Len() == 0 && len(dst) > 0 {
		readSize, readErr := t.Conn.Read(dst)
		t.received = append(t.received, dst[:readSize]...)
		for size := getMessageSize(t.received); size <= len(t.received); size = getMessageSize(t.received) {
			message, err := t.convertAnswer(t.received[:size])
			if err != nil {
				return 0, err
			}
			t.converted.Write(message)
			t.received = t.received[size:]
		}
		if readErr != nil && t.converted.Len() == 0 {
			return 0, readErr
		}
	}
	return t.converted.Read(dst)
}

func (t *transcoder) convertAnswer(message []byte) ([]byte, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var current request
	if len(t.requests) > 0 {
		current = t.requests[0]
	}
	finishRequest := func(kind byte) {
		if current.kind == kind {
			t.requests = t.requests[1:]
		}
	}
	described := cmp.Or(current.statement, &statementTypes{})
	switch message[0] {
	case 't':
		return editMessage(nil, message, &pgproto3.ParameterDescription{}, func(description *pgproto3.ParameterDescription) {
			described.parameterTypes = description.ParameterOIDs
		})
	case 'T':
		finishRequest('D')
		return editMessage(nil, message, &pgproto3.RowDescription{}, func(description *pgproto3.RowDescription) {
			described.fieldTypes = nil
			for index, field := range description.Fields {
				described.fieldTypes = append(described.fieldTypes, field.DataTypeOID)
				description.Fields[index].Name = t.convertForDisplay(field.Name)
			}
		})
	case 'D':
		var conversionErr error
		converted, err := editMessage(nil, message, &pgproto3.DataRow{}, func(row *pgproto3.DataRow) {
			conversionErr = convertValues(row.Values, current.portal.formats, cmp.Or(current.portal.statement, described).fieldTypes, t.convertForClient)
		})
		return converted, cmp.Or(err, conversionErr)
	case 'E', 'N':
		fields := t.convertForDisplay(message[messageHeaderSize:])
		return append(binary.BigEndian.AppendUint32([]byte{message[0]}, uint32(len(fields)+4)), fields...), nil
	case 'n':
		finishRequest('D')
	case 'C', 'I', 's':
		finishRequest('E')
	case 'Z': // after an error, the server has ignored the requests before this one
		t.requests = t.requests[slices.IndexFunc(t.requests, func(r request) bool { return r.kind == 'S' })+1:]
	}
	return message, nil
}
