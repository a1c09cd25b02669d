package pace

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/base/pg"
)

const (
	// releaseInterval is the time between two releases of WAL to a connection that is current.
	releaseInterval = 500 * time.Microsecond
	// keepaliveInterval is the longest silence while WAL is withheld. The publisher's own keepalives
	// wait behind that WAL.
	keepaliveInterval = 100 * time.Millisecond

	messageHeaderSize = 5  // kind u8, length u32
	walHeaderSize     = 25 // 'w', start u64, end of WAL u64, time i64
)

// Serve forwards the listener's connections to the publisher until ctx ends, and withholds the WAL
// that the schedule has not released. Clients must not use TLS.
func Serve(ctx context.Context, listener net.Listener, publisherAddress string, schedule Schedule) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		go func() { _ = forwardConnection(client, publisherAddress, schedule) }() // the client sees a closed connection
	}
}

func forwardConnection(client net.Conn, publisherAddress string, schedule Schedule) error {
	defer client.Close()
	server, err := net.Dial("tcp", publisherAddress)
	if err != nil {
		return err
	}
	defer server.Close()
	message, err := pgproto3.NewBackend(io.TeeReader(client, server), nil).ReceiveStartupMessage()
	if err != nil {
		return err
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client) // the other direction then fails too
	}()
	startup, isStartup := message.(*pgproto3.StartupMessage)
	if !isStartup || startup.Parameters["replication"] == "" {
		_, err := io.Copy(client, server)
		return err
	}
	sender := pacedSender{client: client, schedule: schedule, isLogical: startup.Parameters["replication"] == "database"}
	return sender.forwardMessages(bufio.NewReader(server))
}

// pacedSender forwards the publisher's messages on a replication connection.
type pacedSender struct {
	client   io.Writer
	schedule Schedule
	// isLogical is set for built-in replication, whose messages are released whole, at their LSN.
	isLogical    bool
	lastSendTime time.Time
}

func (s *pacedSender) forwardMessages(server *bufio.Reader) error {
	var message []byte
	for {
		header, err := server.Peek(messageHeaderSize)
		if err != nil {
			return err
		}
		size := 1 + int(binary.BigEndian.Uint32(header[1:]))
		message = slices.Grow(message[:0], size)[:size]
		if _, err := io.ReadFull(server, message); err != nil {
			return err
		}
		if body := message[messageHeaderSize:]; message[0] == 'd' && len(body) > walHeaderSize && body[0] == 'w' {
			err = s.releaseWAL(pg.LSN(binary.BigEndian.Uint64(body[1:])), body[walHeaderSize:])
		} else {
			_, err = s.client.Write(message)
		}
		if err != nil {
			return err
		}
	}
}

// releaseWAL sends the data of one message as the schedule releases it.
func (s *pacedSender) releaseWAL(start pg.LSN, data []byte) error {
	for {
		releasedLSN := s.schedule.getReleasedLSN(time.Now())
		var err error
		switch {
		case s.isLogical && releasedLSN >= start:
			return s.sendMessage('w', data, start, start)
		case !s.isLogical && releasedLSN >= start+pg.LSN(len(data)):
			return s.sendMessage('w', data, start, releasedLSN)
		case releasedLSN > start:
			err = s.sendMessage('w', data[:releasedLSN-start], start, releasedLSN)
			data = data[releasedLSN-start:]
			start = releasedLSN
		case time.Since(s.lastSendTime) > keepaliveInterval:
			err = s.sendMessage('k', []byte{0}, releasedLSN)
		}
		if err != nil {
			return err
		}
		time.Sleep(releaseInterval)
	}
}

// sendMessage sends CopyData that holds a kind, LSNs, the time and a payload.
func (s *pacedSender) sendMessage(kind byte, payload []byte, lsns ...pg.LSN) error {
	s.lastSendTime = time.Now()
	body := []byte{kind}
	for _, lsn := range lsns {
		body = binary.BigEndian.AppendUint64(body, uint64(lsn))
	}
	body = binary.BigEndian.AppendUint64(body, uint64(pg.NewTimestamp(s.lastSendTime)))
	message, err := (&pgproto3.CopyData{Data: append(body, payload...)}).Encode(nil)
	if err == nil {
		_, err = s.client.Write(message)
	}
	return err
}
