// Package wire is the server's end of a connection in PostgreSQL's frontend/backend protocol. It negotiates TLS, and
// limits the size of each message and the duration of the login.
package wire

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

const (
	// LoginTimeout limits the time from the connection to the end of the authentication.
	LoginTimeout = 10 * time.Second
	// MaxLoginMessageSize limits a message of the authentication. Package pgproto3 limits a startup packet to 10,000 bytes.
	MaxLoginMessageSize = 4 << 10
	// MaxMessageSize limits each later message of a replication connection.
	MaxMessageSize = 1 << 20

	// closeTimeout limits the delivery of a fatal error.
	closeTimeout = time.Second
	// tlsHandshakeRecord is the first byte that a client with sslnegotiation=direct sends.
	tlsHandshakeRecord = 0x16
	alpnProtocol       = "postgresql"
)

// Conn is a client's connection. One goroutine may read while another writes.
type Conn struct {
	*pgproto3.Backend
	// Socket includes the TLS layer. Only Backend and Input may read from it.
	Socket net.Conn
	// Input has the bytes that Backend has not consumed. It is complete only directly after FinishLogin.
	Input *bufio.Reader
	// Certificate is the server's, or nil without TLS.
	Certificate *x509.Certificate

	isLoggedIn bool
}

// CertificateLoader returns the server's certificate, or nil if the server offers no TLS.
type CertificateLoader func() (*tls.Certificate, error)

// NewConn starts the LoginTimeout of socket.
func NewConn(socket net.Conn) *Conn {
	_ = socket.SetDeadline(time.Now().Add(LoginTimeout)) // it fails only on a closed socket, as does the next read
	c := &Conn{}
	c.setSocket(socket)
	return c
}

func (c *Conn) setSocket(socket net.Conn) {
	c.Socket, c.Input = socket, bufio.NewReaderSize(socket, 1<<10)
	c.Backend = pgproto3.NewBackend(backendReader{c}, socket)
	c.SetMaxBodyLen(MaxLoginMessageSize)
}

// backendReader keeps Backend from reading beyond a message of the login, because TLS or a proxy may take over the following bytes.
type backendReader struct{ conn *Conn }

func (r backendReader) Read(buffer []byte) (int, error) {
	if !r.conn.isLoggedIn {
		buffer = buffer[:min(len(buffer), 1)]
	}
	return r.conn.Input.Read(buffer)
}

// bufferedSocket reads the bytes that have been buffered first.
type bufferedSocket struct {
	net.Conn
	input *bufio.Reader
}

func (s bufferedSocket) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }

// ReceiveStartup negotiates the encryption, and returns a *pgproto3.StartupMessage or a *pgproto3.CancelRequest.
func (c *Conn) ReceiveStartup(loadCertificate CertificateLoader) (pgproto3.FrontendMessage, error) {
	if first, err := c.Input.Peek(1); err == nil && first[0] == tlsHandshakeRecord {
		if err := c.startTLS(loadCertificate, false); err != nil {
			return nil, err
		}
	}
	const maxPacketCount = 3 // GSSENCRequest, SSLRequest and StartupMessage
	for range maxPacketCount {
		packet, err := c.ReceiveStartupMessage()
		if err != nil {
			return nil, NewError(CodeProtocolViolation, "read the startup packet: %v", err)
		}
		switch packet := packet.(type) {
		case *pgproto3.SSLRequest:
			err = c.startTLS(loadCertificate, true)
		case *pgproto3.GSSEncRequest:
			_, err = io.WriteString(c.Socket, "N")
		case *pgproto3.StartupMessage:
			c.refuseExtensions(packet)
			return packet, nil
		default:
			return packet, nil
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, NewError(CodeProtocolViolation, "expected a startup message among the first %d packets", maxPacketCount)
}

func (c *Conn) startTLS(loadCertificate CertificateLoader, isRequested bool) error {
	if c.Certificate != nil || isRequested && c.Input.Buffered() > 0 {
		return NewError(CodeProtocolViolation, "received a second SSLRequest, or unencrypted data after the first")
	}
	certificate, err := loadCertificate()
	switch {
	case err != nil:
		return err
	case certificate == nil && isRequested:
		_, err = io.WriteString(c.Socket, "N")
		return err
	case certificate == nil:
		return NewError(sqlconn.CodeFeatureNotSupported, "the relay has no credentials_directory, and offers no TLS")
	case isRequested:
		if _, err = io.WriteString(c.Socket, "S"); err != nil {
			return err
		}
	}
	secured := tls.Server(bufferedSocket{c.Socket, c.Input}, &tls.Config{
		MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{*certificate}, NextProtos: []string{alpnProtocol}, SessionTicketsDisabled: true,
	})
	c.setSocket(secured)
	c.Certificate = certificate.Leaf
	return secured.Handshake()
}

// refuseExtensions removes the protocol extensions from startup, and names them to the client.
func (c *Conn) refuseExtensions(startup *pgproto3.StartupMessage) {
	var names []string
	for name := range startup.Parameters {
		if strings.HasPrefix(name, "_pq_.") {
			names = append(names, name)
			delete(startup.Parameters, name)
		}
	}
	if slices.Sort(names); len(names) > 0 {
		c.Send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: startup.ProtocolVersion, UnrecognizedOptions: names})
	}
}

// FinishLogin lifts the limits of an unauthenticated connection.
func (c *Conn) FinishLogin() error {
	c.isLoggedIn = true
	c.SetMaxBodyLen(MaxMessageSize)
	return c.Socket.SetDeadline(time.Time{})
}

// ReceiveMessage is Receive with a SQLSTATE for a message that exceeds its limit.
func (c *Conn) ReceiveMessage() (pgproto3.FrontendMessage, error) {
	message, err := c.Receive()
	if exceeded, isTooLarge := errors.AsType[*pgproto3.ExceededMaxBodyLenErr](err); isTooLarge {
		return nil, NewError(CodeProtocolViolation, "a message has %d bytes, expected at most %d", exceeded.ActualBodyLen, exceeded.MaxExpectedBodyLen)
	}
	return message, err
}

// Column is a column of a result with one row.
type Column struct {
	Name  string
	Type  pg.OID
	Value string // empty for NULL
}

// SendRow buffers a result with one row in text format.
func (c *Conn) SendRow(columns ...Column) {
	description, row := &pgproto3.RowDescription{}, &pgproto3.DataRow{Values: make([][]byte, len(columns))}
	for index, column := range columns {
		description.Fields = append(description.Fields, pgproto3.FieldDescription{Name: []byte(column.Name), DataTypeOID: uint32(column.Type), DataTypeSize: -1, TypeModifier: -1})
		if column.Value != "" {
			row.Values[index] = []byte(column.Value)
		}
	}
	c.Send(description)
	c.Send(row)
}

// SendCompletion buffers a CommandComplete message.
func (c *Conn) SendCompletion(tag string) { c.Send(&pgproto3.CommandComplete{CommandTag: []byte(tag)}) }

// CloseWithError sends cause as a fatal error, unless it is nil, and closes the connection.
func (c *Conn) CloseWithError(cause error) {
	defer c.Socket.Close()
	if cause == nil || c.Socket.SetDeadline(time.Now().Add(closeTimeout)) != nil {
		return
	}
	c.Send(NewResponse(SeverityFatal, cause))
	if socket, canHalfClose := c.Socket.(interface{ CloseWrite() error }); c.Flush() == nil && canHalfClose && socket.CloseWrite() == nil {
		// Unread input would make the kernel reset the connection, and discard the error.
		_, _ = io.CopyN(io.Discard, c.Input, MaxMessageSize)
	}
}
