package credential

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"pgfanout/internal/base/task"
)

// revocationInterval is the time between the checks of an open connection.
const revocationInterval = 500 * time.Millisecond

// verifiedConn is a connection whose server is verified repeatedly until Close.
type verifiedConn struct {
	*tls.Conn
	stopVerification context.CancelFunc
}

func (c verifiedConn) Close() error {
	c.stopVerification()
	return c.Conn.Close()
}

// SecureConnection adds TLS to conn, with a result of LoadClientTLS. It closes conn if the handshake,
// which ctx limits, fails, and as soon as the relay's credential is revoked.
func SecureConnection(ctx context.Context, conn net.Conn, tlsConfig *tls.Config) (net.Conn, error) {
	secure := tls.Client(conn, tlsConfig)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = conn.Close() // a timeout has already closed it
		return nil, err
	}
	state := secure.ConnectionState()
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		for task.Sleep(ctx, revocationInterval) == nil {
			if tlsConfig.VerifyConnection(state) != nil {
				_ = conn.Close() // the reader gets the error
				return
			}
		}
	}()
	return verifiedConn{Conn: secure, stopVerification: cancel}, nil
}
