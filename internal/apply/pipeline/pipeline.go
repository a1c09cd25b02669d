// Package pipeline sends sequences of statements to PostgreSQL without waiting for each result.
//
// A sequence has a single Sync, at its end, so the server skips everything after the first error.
// That is what makes it safe to send COMMIT, and COMMIT PREPARED after it, before the preceding
// statements have succeeded. pgconn's own pipeline is not used because it cannot carry COPY, copies
// every parameter, and cannot read results while it writes.
package pipeline

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/base/isolation"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

const (
	// maxStatementCount bounds the prepared statements of one connection.
	maxStatementCount = 10000
	// maxRetainedBufferSize bounds the send buffer that a connection keeps between sequences.
	maxRetainedBufferSize = 4 << 20
)

// ErrConnection is wrapped by every error that is not a server's answer to a statement.
var ErrConnection = errors.New("connection to the subscriber failed")

// StatementError is a server's error, with the statement that caused it.
type StatementError struct {
	*pgconn.PgError
	// Index counts the statements of the sequence that succeeded before the error.
	Index int
}

func (e *StatementError) Unwrap() error { return e.PgError }

// Conn is a connection on which one goroutine sends and one awaits. An error closes it.
type Conn struct {
	// Buffer holds the unsent messages. Callers append parameters and COPY data to it.
	Buffer []byte
	// References holds the unsent data that is not in Buffer, in ascending order of Offset.
	References []Reference
	// OnProgress is called repeatedly while Send writes a large buffer.
	OnProgress func()
	// IsPooled reports a connection pooler, which can give the backend to another client after any Sync. A
	// sequence must then not start before the previous one has been awaited.
	IsPooled bool

	socket         net.Conn
	messageStart   int    // offset in Buffer of the message being built
	statementCount int    // in the current sequence
	queueDeferred  func() // see Defer

	statements                           map[string]*preparedStatement // by SQL text
	preparedCount                        int
	scanCount, nextDeallocationScanCount int // see RecordStatementScan

	totalStatementCount int64
	results             resultHandlers
	errorHooks          []func(*pgconn.PgError)

	source         *pgx.Conn // set by NewShared
	hasDeallocated bool      // the prepared statements of source no longer exist
	// resumeSignal makes the receiving goroutine pause after the next Sync, until the channel is closed.
	resumeSignal atomic.Pointer[chan struct{}]

	// The receiving goroutine sends one acknowledgment for each mark and Sync. It sets err, then
	// closes acknowledgments.
	acknowledgments chan struct{}
	err             error
}

// New takes over an idle connection. The socket is closed when ctx ends. errorHooks may modify a
// server's error before Await returns it.
func New(ctx context.Context, source *pgconn.PgConn, errorHooks ...func(*pgconn.PgError)) (*Conn, error) {
	sqlconn.CloseIfStatementIsReplaced(ctx, source)
	// After a slow write, pgconn's background reader is still in Read, and would consume the first result.
	if err := source.SyncConn(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrConnection, err)
	}
	conn := &Conn{OnProgress: func() {}, socket: source.Conn(), errorHooks: errorHooks, statements: map[string]*preparedStatement{}, acknowledgments: make(chan struct{}, 4)}
	context.AfterFunc(ctx, func() { _ = conn.socket.Close() })
	go func() {
		defer isolation.ContainPanic(ctx)
		conn.err = conn.receive(ctx, pgproto3.NewFrontend(conn.socket, nil))
		conn.runErrorHooks(conn.err)
		close(conn.acknowledgments)
		_ = conn.socket.Close()
	}()
	return conn, nil
}

func (c *Conn) runErrorHooks(err error) {
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		for _, hook := range c.errorHooks {
			hook(serverError)
		}
	}
}

func (c *Conn) receive(ctx context.Context, frontend *pgproto3.Frontend) error {
	completedCount := 0
	var totalCompletedCount int64
	for {
		message, err := frontend.Receive()
		if err != nil {
			return fmt.Errorf("%w: %w", ErrConnection, err)
		}
		switch message := message.(type) {
		case *pgproto3.CommandComplete:
			completedCount++
			totalCompletedCount++
		case *pgproto3.DataRow:
			if handleValue := c.results.takeHandler(totalCompletedCount); handleValue != nil && len(message.Values) > 0 {
				handleValue(message.Values[0])
			}
		case *pgproto3.CloseComplete, *pgproto3.ReadyForQuery:
			var resumeSignal *chan struct{}
			if _, isSync := message.(*pgproto3.ReadyForQuery); isSync {
				resumeSignal = c.resumeSignal.Swap(nil)
				completedCount = 0
			}
			select {
			case c.acknowledgments <- struct{}{}:
			case <-ctx.Done():
				return fmt.Errorf("%w: %w", ErrConnection, ctx.Err())
			}
			if resumeSignal != nil {
				<-*resumeSignal
			}
		case *pgproto3.ErrorResponse:
			return &StatementError{PgError: pgconn.ErrorResponseToPgError(message), Index: completedCount}
		}
	}
}

// GetStatementCount returns the number of statements queued in the current sequence, including a deferred one.
func (c *Conn) GetStatementCount() int {
	c.QueueDeferred()
	return c.statementCount
}

func (c *Conn) startMessage(kind byte) {
	c.messageStart = len(c.Buffer)
	c.Buffer = append(c.Buffer, kind, 0, 0, 0, 0)
}

func (c *Conn) finishMessage() {
	binary.BigEndian.PutUint32(c.Buffer[c.messageStart+1:], uint32(c.getMessageLength()))
}

func (c *Conn) appendMessage(kind byte, body string) {
	c.startMessage(kind)
	c.Buffer = append(c.Buffer, body...)
	c.finishMessage()
}

func (c *Conn) appendParse(name, sql string, parameterTypes []pg.OID) {
	c.startMessage('P')
	c.Buffer = append(c.Buffer, name+"\x00"+sql+"\x00"...)
	c.Buffer = binary.BigEndian.AppendUint16(c.Buffer, uint16(len(parameterTypes)))
	for _, oid := range parameterTypes {
		c.Buffer = binary.BigEndian.AppendUint32(c.Buffer, uint32(oid))
	}
	c.finishMessage()
}

func (c *Conn) startBind(portal, name string, parameterCount int) {
	c.startMessage('B')
	c.Buffer = append(append(append(c.Buffer, portal...), 0), name...)
	c.Buffer = append(c.Buffer, 0, 0, 1, 0, 1) // one format code for all parameters: binary
	c.Buffer = binary.BigEndian.AppendUint16(c.Buffer, uint16(parameterCount))
}

// StartStatement begins a statement, which is prepared at its first use. The caller then appends
// parameterCount binary parameters, each with its length, and calls FinishStatement.
// parameterTypes is needed only if sql does not use every parameter.
func (c *Conn) StartStatement(sql string, parameterCount int, parameterTypes ...pg.OID) {
	c.QueueDeferred()
	c.startBind("", c.Prepare(sql, parameterTypes...), parameterCount)
}

// FinishStatement queues the execution of the statement that StartStatement began.
func (c *Conn) FinishStatement() {
	c.FinishPortal()
	c.appendMessage('E', "\x00\x00\x00\x00\x00")
	c.statementCount++
	c.totalStatementCount++
}

// AppendInt8 appends a bigint parameter.
func (c *Conn) AppendInt8(value int64) {
	c.Buffer = binary.BigEndian.AppendUint64(append(c.Buffer, 0, 0, 0, 8), uint64(value))
}

// AppendText appends a text parameter.
func (c *Conn) AppendText(value []byte) {
	c.Buffer = append(binary.BigEndian.AppendUint32(c.Buffer, uint32(len(value))), value...)
}

// Queue queues a statement whose parameters are all of type bigint.
func (c *Conn) Queue(sql string, parameters ...int64) {
	c.StartStatement(sql, len(parameters))
	for _, parameter := range parameters {
		c.AppendInt8(parameter)
	}
	c.FinishStatement()
}

// Begin queues the start of a transaction.
func (c *Conn) Begin() {
	c.deallocateStatements()
	c.Queue("BEGIN")
}

// ParseUnnamed prepares a statement for one use by QueueUnnamed. Named statements may run between
// the two.
func (c *Conn) ParseUnnamed(sql string) { c.appendParse("", sql, nil) }

// QueueUnnamed queues the statement of the last ParseUnnamed.
func (c *Conn) QueueUnnamed() {
	c.QueueDeferred()
	c.startBind("", "", 0)
	c.FinishStatement()
}

// StartCopy begins a binary COPY FROM STDIN. The caller then appends rows and calls FinishCopy.
func (c *Conn) StartCopy(sql string) {
	c.Queue(sql)
	c.startMessage('d')
	c.Buffer = append(c.Buffer, pg.CopyHeader...)
}

// FinishCopy ends the COPY that StartCopy began.
func (c *Conn) FinishCopy() {
	c.Buffer = append(c.Buffer, pg.CopyTrailer...)
	c.finishMessage()
	c.appendMessage('c', "")
}

// QueueMark requests an acknowledgment that all preceding statements have succeeded. It closes a
// portal that does not exist, which is the cheapest request that has a distinct answer.
func (c *Conn) QueueMark() {
	c.QueueDeferred()
	c.appendMessage('C', "Pmark\x00")
	c.appendMessage('H', "")
}

// Send writes the queued messages. If that fails, so does receiving, and Await reports the cause.
func (c *Conn) Send() {
	c.QueueDeferred()
	c.writeBuffer()
	c.Buffer = c.Buffer[:0]
	if cap(c.Buffer) > maxRetainedBufferSize {
		c.Buffer = nil
	}
}

// Await waits for the acknowledgment of the oldest mark that has been sent and not awaited.
func (c *Conn) Await() error {
	if _, isOpen := <-c.acknowledgments; !isOpen {
		return c.err
	}
	return nil
}

// SendSync ends the sequence and sends it. Its result is acknowledged like a mark.
func (c *Conn) SendSync() {
	c.QueueDeferred()
	c.appendMessage('S', "")
	c.statementCount = 0
	c.Send()
}
