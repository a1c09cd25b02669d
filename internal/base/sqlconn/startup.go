package sqlconn

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// From maxAbandonedCount on, an attempt is made only after a quarter of the time since the first was abandoned,
	// or after maxAttemptInterval. Those attempts find a new server behind the same address.
	maxAbandonedCount  = 8
	attemptAgeDivisor  = 4
	maxAttemptInterval = 30 * time.Second
)

// StartupLimiter bounds the backends that remain from failed attempts to connect. A backend that waits for a catalog lock at
// its start has no timeout and no cancel key, and ignores its socket, so retries would use up max_connections.
type StartupLimiter struct {
	mutex sync.Mutex // guards the fields below
	// abandoned has the sockets that the server has not closed, since the last successful attempt.
	abandoned              map[net.Conn]bool
	firstAt, lastAttemptAt time.Time
}

// startupLimiters has a *StartupLimiter for each host, port and database of connectHost.
var startupLimiters sync.Map

// connectHost connects to the one host of connConfig, which it modifies.
func connectHost(ctx context.Context, connConfig *pgx.ConnConfig) (conn *pgx.Conn, err error) {
	limiter, _ := startupLimiters.LoadOrStore([...]any{connConfig.Host, connConfig.Port, connConfig.Database}, &StartupLimiter{})
	err = limiter.(*StartupLimiter).LimitAttempt(&connConfig.Config, func() (err error) {
		conn, err = pgx.ConnectConfig(ctx, connConfig)
		return err
	})
	return conn, err
}

// LimitAttempt calls connect, which must use connConfig, unless too many earlier attempts still occupy the server.
func (l *StartupLimiter) LimitAttempt(connConfig *pgconn.Config, connect func() error) error {
	if err := l.admitAttempt(time.Now()); err != nil {
		return err
	}
	sockets := socketRecorder{dial: connConfig.DialFunc}
	connConfig.DialFunc = sockets.dialAndRecord
	err := connect()
	for _, file := range sockets.stopRecording() {
		// A backend that has refused the connection exits, although a busy server closes its socket late.
		if err != nil && !HasErrorCode(err, CodeTooManyConnections) {
			l.watchSocket(file)
		}
		_ = file.Close() // a duplicate
	}
	if err == nil {
		l.forgetSockets()
	}
	return err
}

func (l *StartupLimiter) admitAttempt(now time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.abandoned) >= maxAbandonedCount && now.Sub(l.lastAttemptAt) < min(now.Sub(l.firstAt)/attemptAgeDivisor, maxAttemptInterval) {
		return fmt.Errorf("the server has not answered %d or more attempts to connect; look for a lock on its catalogs", maxAbandonedCount)
	}
	l.lastAttemptAt = now
	return nil
}

// watchSocket tells the server that the client is gone, and counts the socket until the server closes it.
func (l *StartupLimiter) watchSocket(file *os.File) {
	conn, err := net.FileConn(file)
	if err != nil {
		return
	}
	if stream, canCloseWrite := conn.(interface{ CloseWrite() error }); canCloseWrite {
		_ = stream.CloseWrite() // after a failure, so does the read
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.abandoned) == 0 {
		l.abandoned, l.firstAt = map[net.Conn]bool{}, time.Now()
	}
	l.abandoned[conn] = true
	go func() {
		_, _ = io.Copy(io.Discard, conn)
		_ = conn.Close()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.abandoned, conn)
	}()
}

func (l *StartupLimiter) forgetSockets() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for conn := range l.abandoned {
		_ = conn.Close()
	}
	clear(l.abandoned)
}

// socketRecorder keeps a duplicate of each socket that it dials. A connection also dials later, for its cancel requests.
type socketRecorder struct {
	dial pgconn.DialFunc

	mutex     sync.Mutex // guards the fields below
	files     []*os.File
	isStopped bool
}

func (r *socketRecorder) dialAndRecord(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := r.dial(ctx, network, address)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if socket, hasFile := conn.(interface{ File() (*os.File, error) }); hasFile && !r.isStopped {
		if file, err := socket.File(); err == nil {
			r.files = append(r.files, file)
		}
	}
	return conn, err
}

func (r *socketRecorder) stopRecording() []*os.File {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStopped = true
	return r.files
}
