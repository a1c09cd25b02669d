package publisher

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/base/netio"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
)

const (
	// pingInterval is the interval at which the stream requests a keepalive.
	pingInterval = 500 * time.Millisecond
	// walReadTimeout is the time without any message after which the stream fails.
	walReadTimeout = 2500 * time.Millisecond
	// socketBufferSize bounds one read from the socket.
	socketBufferSize = 256 << 10
	// maxControlMessageSize limits the messages that hold no WAL.
	maxControlMessageSize = 64 << 10

	messageHeaderSize = 5  // kind u8, length u32
	walHeaderSize     = 25 // 'w', start u64, end of WAL u64, time i64
	keepaliveSize     = 18 // 'k', end of WAL u64, time i64, reply requested u8
)

// ErrTimelineEnded reports that the stream has reached the fork of the next timeline.
var ErrTimelineEnded = errors.New("end of timeline")

// ErrServerStopped reports that the stream has delivered all WAL of a clean shutdown.
var ErrServerStopped = errors.New("the publisher ended the WAL stream because it is shutting down")

// WALStream receives the WAL of one timeline. It reports no flush position, so the server never
// treats it as a synchronous standby, and a fast shutdown waits only until the WAL is received.
type WALStream struct {
	conn          net.Conn
	reader        *bufio.Reader
	writer        io.Writer
	close         context.CancelFunc
	nextLSN       atomic.Uint64 // the position of the next byte that Read returns
	remainingSize int           // the unread WAL bytes of the current message
	serverEndLSN  pg.LSN        // the end of the server's WAL, as of the current message
	messageCount  int
}

// StartWALStream starts physical replication at start, on a timeline with the server's own number. It returns once the server has sent the WAL
// at start, or has confirmed that there is none yet. The stream lasts until Close or until ctx is
// done. The error has sqlconn.CodeUndefinedFile if the server has removed that WAL.
func (h *Host) StartWALStream(ctx context.Context, timeline pg.TimelineID, start pg.LSN) (*WALStream, error) {
	conn, err := h.openReplicationSocket(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	// Without coalescing, IsCaughtUp would hold after each TLS record of a backlog in the socket.
	source := netio.CoalescingReader{TimeoutReader: netio.TimeoutReader{Conn: conn, Timeout: walReadTimeout}}
	reader := bufio.NewReaderSize(source, socketBufferSize)
	stream := &WALStream{conn: conn, reader: reader, writer: conn, close: cancel}
	stream.nextLSN.Store(uint64(start))
	if err := stream.startReplication(ctx, timeline, start); err != nil {
		cancel()
		return nil, fmt.Errorf("stream WAL of timeline %d from %s: %w", timeline, start, err)
	}
	return stream, nil
}

// openReplicationSocket returns an authenticated socket. Reading it directly allows one buffer to
// collect many messages.
func (h *Host) openReplicationSocket(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, h.config.ConnectTimeout+walReadTimeout)
	defer cancel()
	conn, err := h.connectForReplication(ctx)
	if err != nil {
		return nil, err
	}
	if err = synchronizeConnection(ctx, conn); err == nil {
		var hijacked *pgconn.HijackedConn
		if hijacked, err = conn.Hijack(); err == nil {
			return hijacked.Conn, nil
		}
	}
	sqlconn.Close(conn)
	return nil, err
}

// synchronizeConnection stops the background reader that pgconn starts after a slow write. SyncConn does that
// with a query. A physical walsender refuses the query, but its answer has the same effect.
func synchronizeConnection(ctx context.Context, conn *pgconn.PgConn) error {
	for {
		if err := conn.SyncConn(ctx); sqlconn.GetErrorCode(err) == "" || conn.IsClosed() {
			return err
		}
	}
}

func (s *WALStream) startReplication(ctx context.Context, timeline pg.TimelineID, start pg.LSN) error {
	query := &pgproto3.Query{String: fmt.Sprintf("START_REPLICATION PHYSICAL %s TIMELINE %d", start, timeline)}
	if err := s.sendMessage(query); err != nil {
		return err
	}
	if err := s.readMessage(); err != nil { // CopyBothResponse
		return err
	}
	go func() {
		for task.Sleep(ctx, pingInterval) == nil {
			_ = s.sendStatus(true) // Read reports a broken connection
		}
	}()
	return s.readMessage()
}

// Close ends the stream.
func (s *WALStream) Close() { s.close() }

// Read blocks until WAL arrives, then stores as much of it in dst as has arrived. Successive calls
// return contiguous bytes. It may return both data and an error.
func (s *WALStream) Read(dst []byte) (int, error) {
	size := 0
	for size < len(dst) && (size == 0 || s.reader.Buffered() > 0) {
		if s.remainingSize == 0 {
			if err := s.readMessage(); err != nil {
				return size, err
			}
			continue
		}
		readSize, err := s.reader.Read(dst[size:min(len(dst), size+s.remainingSize)])
		size = size + readSize
		s.remainingSize = s.remainingSize - readSize
		s.nextLSN.Add(uint64(readSize))
		if err != nil {
			return size, err
		}
	}
	return size, nil
}

// IsCaughtUp reports whether Read has returned all WAL that the server had when it sent its last message.
func (s *WALStream) IsCaughtUp() bool { return pg.LSN(s.nextLSN.Load()) >= s.serverEndLSN }

// TakeMessageCount returns the number of WAL messages that have begun since the previous call.
func (s *WALStream) TakeMessageCount() int {
	count := s.messageCount
	s.messageCount = 0
	return count
}

// Pause lets WAL accumulate in the socket for duration.
func (s *WALStream) Pause(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		return netio.PauseReceiving(ctx, s.conn, duration)
	}
	return nil
}

// readMessage consumes the header of a message that holds WAL, or the whole of any other message.
func (s *WALStream) readMessage() error {
	header, err := s.consumeBytes(messageHeaderSize)
	if err != nil {
		return err
	}
	kind := header[0]
	size := int(binary.BigEndian.Uint32(header[1:])) - 4
	if kind == 'd' && size >= walHeaderSize {
		return s.readWALHeader(size)
	}
	if size < 0 || size > maxControlMessageSize {
		return fmt.Errorf("replication message of kind %q has invalid length %d", kind, size)
	}
	body, err := s.consumeBytes(size)
	if err != nil {
		return err
	}
	switch {
	case kind == 'd' && size == keepaliveSize && body[0] == 'k':
		if body[keepaliveSize-1] != 0 {
			return s.sendStatus(false)
		}
		return nil
	case kind == 'W' || kind == 'N' || kind == 'S': // CopyBothResponse, NoticeResponse, ParameterStatus
		return nil
	case kind == 'c': // CopyDone
		return ErrTimelineEnded
	case kind == 'C': // CommandComplete
		return ErrServerStopped
	case kind == 'E':
		var response pgproto3.ErrorResponse
		if err := response.Decode(body); err != nil {
			return err
		}
		// The server derives the code from a stale errno if the file of a removed segment is still open or awaits archiving.
		if response.Routine == "CheckXLogRemoved" {
			response.Code = sqlconn.CodeUndefinedFile
		}
		return pgconn.ErrorResponseToPgError(&response)
	default:
		return fmt.Errorf("unexpected replication message of kind %q and length %d", kind, size)
	}
}

func (s *WALStream) readWALHeader(messageSize int) error {
	header, err := s.consumeBytes(walHeaderSize)
	if err != nil {
		return err
	}
	expected := pg.LSN(s.nextLSN.Load())
	actual := pg.LSN(binary.BigEndian.Uint64(header[1:]))
	if header[0] != 'w' || actual != expected {
		return fmt.Errorf("replication message: expected kind 'w' at %s, actual kind %q at %s", expected, header[0], actual)
	}
	s.messageCount++
	s.remainingSize = messageSize - walHeaderSize
	s.serverEndLSN = pg.LSN(binary.BigEndian.Uint64(header[9:]))
	return nil
}

// consumeBytes returns the next size bytes, which are valid until the next read.
func (s *WALStream) consumeBytes(size int) ([]byte, error) {
	data, err := s.reader.Peek(size)
	if err == nil {
		_, err = s.reader.Discard(size)
	}
	return data, err
}

// sendStatus sends a standby status update with a write position and no flush or apply position.
func (s *WALStream) sendStatus(shouldReply bool) error {
	update := make([]byte, 34)
	update[0] = 'r'
	binary.BigEndian.PutUint64(update[1:], s.nextLSN.Load())
	binary.BigEndian.PutUint64(update[25:], uint64(pg.NewTimestamp(time.Now())))
	if shouldReply {
		update[33] = 1
	}
	return s.sendMessage(&pgproto3.CopyData{Data: update})
}

func (s *WALStream) sendMessage(message pgproto3.FrontendMessage) error {
	data, err := message.Encode(nil)
	if err == nil {
		_, err = s.writer.Write(data)
	}
	return err
}
